# Starting early only with the gate's device in hand

**The problem.** The kernel fails a FUSE mount's calls once nobody has its device open, and programs take that for an absent file.
Only root's `run` and a volume's guard held a copy. An outside checker saw errors in 10 of 145 kills of a gate ([C8b](bugs/C8b-errors-before-the-kill.md)).

**The rule.** Whoever starts a reader early holds the device until that reader has been killed. Whoever cannot waits for the whole version.

| reader | who holds it |
| --- | --- |
| `run` | The supervisor, in a socket's queue. Among its descriptors, a script that killed gates by that sign killed `run` too. |
| Python | The watcher's process. |
| Rust | A thread with a descriptor table of its own. A thread that waits in a dead gate cannot finish dying, so a shared table would never close. |
| a volume | Its guard, and such a thread in the plug-in. |

| other option | why not |
| --- | --- |
| The watcher wakes at once | The exit that wakes it also fails the calls. It was too late for a busy reader in 17 of 30 runs, at a load of 90. |
| The gate hands the device to each reader, or to any root | Its holder can answer other users' calls with any bytes, and a container's root is not trusted with that. |
| The agent or a third process holds it | It dies with the gate's container. |
| systemd's descriptor store | Not built. It would serve other users on such hosts, but not containers. |
| A handle that keeps the device and cannot use it, such as an io_uring that has it registered and allows no operation | Not built. It could serve every reader. But any user could then hold a dead gate up, and its safety needs a review. |

**Cost.** A `run` that is not root, or is in a container, loses the early start: 137 s against 112 s in [the guide's measurement](../docs/guides/first-token.md).

**Left.** A spread version has no path but its gate, so its readers have nothing to wait for, and those that cannot hold the device may still get errors before they are killed.
A Rust client that is `checking_itself` holds none, since nothing would end its waits. Once the version is whole, Python leaves outsiders to the agent.
An outsider that only names the path is not inside, and cannot be told from any other process: its calls fail once the lease's holder has gone.
If every holder is killed along with the gate, calls fail.
