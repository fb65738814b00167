# Starting early only with the gate's device in hand

**The problem.** The kernel fails a FUSE mount's calls once nobody has its device open, and programs take that for an absent file.
Only root's `run` and a volume's guard held a copy. An outside checker saw errors in 10 of 145 kills of a gate ([C8b](bugs/C8b-errors-before-the-kill.md)).

**The rule.** Whoever starts a reader early holds the device until that reader has been killed. Whoever cannot waits for the whole version.

| reader | who holds it |
| --- | --- |
| `run` | `run`, its keeper and the command's processes, [sealed](#readers-inherit-it). When it was a plain descriptor, a script that killed gates by that sign killed `run` too. |
| Python | The reader, what it starts, and its watcher, sealed too. |
| Rust | A thread with a descriptor table of its own. A thread that waits in a dead gate cannot finish dying, so a shared table would never close. |
| a volume | Its guard, and such a thread in the plug-in. |

| other option | why not |
| --- | --- |
| The watcher wakes at once | The exit that wakes it also fails the calls. It was too late for a busy reader in 17 of 30 runs, at a load of 90. |
| The gate hands the device to each reader, or to any root | Its holder can answer other users' calls with any bytes, and a container's root is not trusted with that. |
| The agent or a third process holds it | It dies with the gate's container. |
| systemd's descriptor store | Not built. It would serve other users on such hosts, but not containers. |
| The gate hands a sealed copy to any reader | Not built. It would give other users an early start, but any of them could then hold a dead gate up. |

**Cost.** A `run` that is not root, or is in a container, loses the early start: 137 s against 112 s in [the guide's measurement](../docs/guides/first-token.md).

## Readers inherit it

At first only a helper held the device: `run`'s keeper, or Python's watcher. When that was killed with the gate, the command's workers lived on with the lease's descriptor, and were told that a late file was absent.
So were those of a keeper that was stopped for over 2 s, since the agent then unmounted the gate.

**The rule.** The device goes wherever the lease is handed down. Whoever has killed the readers lets go of it for all of them.

| option | outcome |
| --- | --- |
| One more helper holds it | Weighed. It can be killed too. |
| The command dies with its keeper | It does. But the kernel tells only a child, and only after it has closed the keeper's files. |
| The gate's FIFO sends SIGKILL (`F_SETSIG`) | Weighed. It reaches one process or group, and the command shares its caller's group. |
| The command inherits the device, or a socket with that in its queue | Weighed. A command that has dropped its privileges could then answer other users' calls. |
| **It inherits an io_uring that has the device registered, and allows nothing but to let go** | Built. Where io_uring is disabled, `run` and Python wait for the whole version. |

- A killed process whose call the gate had read cannot die until the device closes, and has not closed its own copy. So the keeper, or `run` in its place, unregisters the device.
- If nobody has done so after 2 s, the agent kills those that have inherited it, with their descendants, before it unmounts. If one is stuck, it forces the unmount.

**A spread version** has no path but its gate, so there is nothing to wait for. A reader that could not hold the device got errors until it was killed, and is now refused.
That breaks such readers of 0.3.0. To load it into one tier for them was weighed, but a version is spread only when neither tier can be cleared for it.

**Left.** A container inherits nothing, so its calls fail if its guard and the plug-in are both killed with the gate.
A Rust client that is `checking_itself` holds no device, since nothing would end its waits, and must ask `check` before it trusts what it saw.
A program that passes only the lease's descriptor to a child must outlive that child. A process with no lease has no promise, though one that is inside a dead gate is still killed.
