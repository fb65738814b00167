# D313. A killed container never ends, if it has both the agent and a reader that waits for a file
Status: open

**Found by** a separate test of the core, by a model. 0.4.0 has it too.

**How it shows.** One pid namespace has the agent and `run --early`, whose command waits in `open`. Its first process gets SIGKILL. The command stays in state D until somebody writes to `/sys/fs/fuse/connections/N/abort`.

**Cause.** Once a gate has taken a call, the kernel waits for the answer even after SIGKILL, until the last holder of the FUSE device lets go. The command holds that device itself, so that a dead gate makes it wait and not take files for absent. All who could make it let go have died with it.

**Fixed where `run` is the first process.** No reader can outlive it there, so the command does not inherit the device. `run` and its keeper hold it.

The keeper hung in the same way once, on a crowded machine. It asks the gate only when `run` has died, to follow the loads in its place, and the kernel kills it a moment later. So it is now given no loads there.
That cause was found by reading, and the hang was not repeated. To drop the asking thread's descriptors would not do, since a gate knows its readers by those.

**Still open** where a shell or an init is first, for a Python reader, and if the kill falls within one of `run`'s own few calls to the gate, as it starts the command. A kill of the whole container and a kill of only our own processes then leave the same thing behind: a reader with a call that the gate had taken, and nothing of ours that runs.
The first needs that call to fail, and the second needs it to wait. The kernel ends it only when a device is closed, which SIGKILL does not do for a process that waits there.

| option | why not |
| --- | --- |
| The gate takes its calls by a clone of the device, so its death fails just those | A reader that lives could take that failure for a missing file and succeed, which is worse than a hang. |
| The ring lets go by itself, when the kernel queues the call's interrupt | A ring's requests are cancelled with the process that made them. |
| FUSE's request timeout | It would end every long wait for a late file. |
| Wait for the whole version if the gate is in the reader's container | Every such container would lose its early start. |

**Test.** `test_a_killed_container_ends_though_its_reader_waits_for_a_file` passes with `run` first, and is expected to fail under a shell.
