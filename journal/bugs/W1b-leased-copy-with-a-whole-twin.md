# W1b. A leased copy in RAM was never mended if the accelerator had a whole one
Status: fixed

**How it showed.** One server read a version in RAM, and another in the accelerator. Rot took a file from the first for good, though
the log said "a mending load is whole".

**Cause.** W1a's load asked for RAM, and such a load is content with a whole copy in the accelerator.

**Fix.** It first takes a copy in RAM that lacks files under its readers.

**Test.** `crates/cli/tests/cluster/local/rot.rs::a_leased_copy_in_ram_is_mended_though_the_accelerator_has_a_whole_one`, which fails
without the fix.

**Cost.** None.

**Review.** Spoilt either copy and both, with the agent up and killed, and deleted a file. All were mended. Spoiling both again and again found
[W1g](W1g-both-copies-lose-files.md).
