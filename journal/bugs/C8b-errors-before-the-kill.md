# C8b. A reader under `run` sees errors before it is killed
Status: open

**Found by** an outside checker of the promises.

**How it showed.** In 10 of 145 cases where a gate was killed, the command got ENOTCONN for its files before `run` ended it. The checker counts that against promise 122.

**Cause.** `run` looks at the gate every tenth of a second, and the kernel fails calls at once.

**Fixed for root.** The kernel fails calls only once nobody has the gate's `/dev/fuse` open. So `run` takes a copy, as a volume's guard does, and lets go only after the kill (`supervisor/gates.rs`).
The agent waits up to 2 s for that before it unmounts a dead gate, since late files look absent beneath it.
At first `run` had the device among its descriptors, so a script that killed gates by that sign killed `run` too. It now leaves it in a socket's queue.

**Open for the rest:** another user, a container that cannot trace the gate, and a `run` under a filter of system calls, which might kill it for trying. Promise 122 admits these errors.

| option | why not |
| --- | --- |
| `run` wakes at once | The exit that wakes it also fails the waiting calls, so it is still a race. A separate watcher that woke so and killed at once was too late for a busy reader in 17 of 30 runs, at a load of 90. |
| The gate hands the device to each `run` | Its holder could answer other users' calls, with any bytes. |
| The agent or a third process holds it | It dies with the gate's container, and cannot kill another user's command before `run` does. |

**Test.** `roots_run_kills_its_command_before_a_call_fails_in_a_dead_gate`. Its twin, `so_does_a_run_that_may_not_trace_the_gate`, is expected to fail.

**Cost.** At first it [searched every process](N17-early-start-searches-every-process.md) for the gate. While root's `run` is stopped, a dead gate holds up its other readers as a stopped gate does, and one that waited for a file cannot finish dying.
