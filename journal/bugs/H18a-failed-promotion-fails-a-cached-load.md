# H18a. A version that was whole in RAM could not be loaded while the accelerator's file system was full
Status: fixed

**How it showed.** Each plain `run` of it exited with 1, and "No space left on device".

**Cause.** The load was the version's promotion, and failed with it.

**Fix.** The copy in RAM is then no longer promoted, and the reader is admitted again. An early reader that would take either tier waits for a
promotion of up to 1 GiB, so that no failure comes after its command has started. A larger one is begun only by `prefetch` or `--tier accel`, whose
failure is reported as before, also to an early reader that has joined it.

**Test.** `crates/cli/tests/cluster/local/exhaustion.rs::a_version_in_ram_is_served_from_there_if_the_accelerators_file_system_is_full`, which fails without the fix.

**Cost.** Such an early reader starts up to a second later. The copy stays in RAM until the agent restarts, or `--tier accel` asks for it.

**Review.** Started eight or nine readers at once on a full accelerator, in five lives of the agent. Plain and early ones got the right
bytes, and those with `--tier accel` exited with 1.
