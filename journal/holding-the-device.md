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
| The gate hands a sealed copy to any reader | No socket carries one. It [seals the reader's own](#any-user-may-hold-it) instead. |

**Cost.** A reader that cannot hold the device loses the early start: 137 s against 112 s in [the guide's measurement](../docs/guides/first-token.md).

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

- A `run` that is its container's first process [hands nothing down](bugs/D313-killed-container-never-ends.md), since no reader can outlive it.
- A killed process whose call the gate had read cannot die until the device closes, and has not closed its own copy. So the keeper, or `run` in its place, unregisters the device.
- If nobody has done so after 2 s, the agent kills those that have inherited it, with their descendants, before it unmounts. If one is stuck, it forces the unmount.

## Any user may hold it

At first a reader took the device from the gate with `pidfd_getfd`, as only root in the gate's pid namespace can. Most engines are not that, so they lost the early start, and were refused a spread version.

**The rule.** A reader makes an empty, disabled ring, and names it in an extended attribute. The gate takes a copy of the ring, restricts it, enables it, and only then puts the device in.

| option | outcome |
| --- | --- |
| The gate makes the ring and sends it, so that a reader needs no io_uring call | Our first plan, and a wrong guess. `sendmsg` refuses a ring with EINVAL, as we saw on Linux 7.3. And to let go is an io_uring call too. |
| The gate plants it, with a seccomp listener of the reader's | Weighed. It would reach containers that forbid io_uring, against their profile's intent. They could not let go, so a killed reader would keep its GPU until an agent came. |
| It sends a clone of the device that is open for neither reading nor writing | Weighed. Whoever can open `/dev/fuse` could clone that again. |
| With no io_uring, only the keeper holds the device, or the command gets it unsealed | Weighed. The first is the wrong answer above, and the second lets a command that has dropped its privileges answer others. |
| **The gate seals the reader's ring** | Built. It needs no new socket, and Python no longer takes the device by itself. Volumes and root's Rust readers still do, since that works with no io_uring. |

- **No holder can use it.** The kernel takes restrictions once, and only from a ring that has done nothing. They leave a no-op, and putting files in or letting go of them.
- **None can let go for another,** since each has its own ring.
- **None can keep a dead gate.** After 2 s the agent kills the holders that it finds, which now include a paused Rust reader. One that has closed its mark is not found. So if any killed process still cannot die a second later, the agent forces the unmount.
- **A later kernel may open the seal.** A request that copies files between rings has been proposed (`IORING_REGISTER_CLONE_FILES`), and the draft that we read ignores restrictions.
  So on a kernel with any request past those that we know, the gate serves only readers that may trace it. A command of root's `run` that drops its privileges still inherits the ring there.
- **A filter may kill for the attempt,** so under any filter a child tries first. Before, every filtered reader waited, also one that was allowed io_uring.
- **A wrong guess:** that closing a ring lets go of its files. It first waits for the thread that made it, which in a Rust reader was stuck in the dead gate. A thread that ends at once now makes it.
- A holder can stall the 64 threads that fill rings, by keeping its rings locked. Later readers then wait for the whole version.

**A spread version** has no path but its gate, so there is nothing to wait for. A reader that cannot hold the device got errors until it was killed, and is now refused. That breaks such readers of 0.3.0.

| to serve them | why not |
| --- | --- |
| Load it into one tier | A version is spread only when neither tier can be cleared for it. |
| A folder of links | `cp -a` and `find -type f` [miss the weights](gate.md). |
| An overlay of both tiers' folders, or a bind for each file, in the gate's place | Not built, and the next step. It needs no process, but must outlast a dead gate, and be renewed whenever a file is mended or moves up. |

**Left.** A container inherits nothing, so its calls fail if its guard and the plug-in are both killed with the gate.
That takes two events. The guard is in the cgroup of the volume's own pod, which neither the deletion of our pods nor an OOM kill of their cgroups reaches.
So a volume now [starts early only if it asks to](volumes-wait.md).
A Rust client that is `checking_itself` holds no device, since nothing would end its waits, and must ask `check` before it trusts what it saw.
A program that passes only the lease's descriptor to a child must outlive that child. A process with no lease has no promise, though one that is inside a dead gate is still killed.

## As the manual put it

The kernel fails a dead gate's calls once nobody has its `/dev/fuse` open, and programs take that for an absent file. So `run`, our Python and Rust clients and volumes
hold a copy of that device, and calls wait until the reader has been killed. The command of `run`, and what a Python reader starts, inherit the copy in a form that
they cannot use. So calls still wait if our own processes are killed too, and the agent then kills those readers.

## An outsider under another user's `run`

Outsiders [no longer enter](who-may-enter-a-gate.md), so what follows now holds only for a descendant that has gained privileges.

A `run` that is not root cannot kill another user's process, such as the container of `run --early -- docker run`. Its keeper killed its own readers and let go, and the outsider's calls then failed until an agent had killed it:
11,485 times in 20 s, in a reproduction with no agent.

**The rule.** Such a keeper cannot even see who is inside, so it always keeps the device, also after `run` has exited. It lets go once the agent has stopped everybody inside, which that marks on the gate's FIFO, or once the mount has gone.

**Cost.** A killed reader whose call the gate had read cannot finish dying until then, and keeps its GPU. With no agent, `run` waits 14 s for it.
For that reason we first left this unfixed. That was a wrong guess at the price: with no agent, no next server can start anyway.

**Left.** An outsider's calls still fail if that keeper is killed too, or if it came in beside another user's Python or Rust reader, which lets go as before.

## A breach that was the checker's

An outside checker once counted a command against "loads finish" that `run` had stopped because its gate had died. With about 3.5 times the kills, six runs stopped 354 commands, and it counted 9.
In all 9 it had killed that node's gates during the run, before the command had printed its first line, and its excuse required that line. No command was stopped without such a kill.
