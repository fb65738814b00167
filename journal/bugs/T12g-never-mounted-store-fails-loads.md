# T12g. A load fails, and does not wait, if the store has not been mounted since the agent started
Status: open

**Found by** a reading of what fixed bugs had left, by a model. [T12b](T12b-empty-mount-point.md) chose the exit code, but promise 17 says that loads wait.

**How it shows.** `--store` is a bare mount point, as after a boot, and no peer can help. `run` exits with 1, and names the empty directory. With a stray file in it, it exits with 66.

**Cause.** An empty directory is also a new store, and the way to run an agent that has no storage. There a wrong digest or a bad source must fail the load.

**Tried.** T12b made every read of an empty directory an outage. A lone loader was then no longer served through an idle node.
T12f does that once the agent has read something there. Before that, the two cases give the same answer to every call, and need opposite outcomes.
A store in a folder below the mount point is absent, not empty, and is waited for.

**Test.** `test_so_is_one_that_has_not_been_mounted_since_the_agent_started`, which is expected to fail.
