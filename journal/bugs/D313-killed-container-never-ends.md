# D313. A killed container never ends, if it has both the agent and a reader that waits for a file
Status: open

**Found by** a separate test of the core, by a model. 0.4.0 has it too.

**How it shows.** One pid namespace has the agent and `run --early`, whose command waits in `open`. Its first process gets SIGKILL. The command stays in state D until somebody writes to `/sys/fs/fuse/connections/N/abort`.

**Cause.** Once a gate has taken a call, the kernel waits for the answer even after SIGKILL, until the last holder of the FUSE device lets go. The command holds that device itself, so that a dead gate makes it wait and not take files for absent. All who could make it let go have died with it.

**Fix.** None was built. If the gate took its calls by a clone of the device, its death would fail just those calls. But a reader that lives could then take that failure for a missing file and succeed, which is worse than a hang.

**Test.** `test_a_killed_container_ends_though_its_reader_waits_for_a_file` is expected to fail.
