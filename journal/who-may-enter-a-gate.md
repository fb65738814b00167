# Only proven readers enter a gate, and only they are ended with it

**The problem.** When a gate died, every process "inside" it was killed, found by a search of all processes' folders and mounts. A mount proves nothing about a process:
one bind that the whole host saw [killed 1,000 of 1,000 bystanders](bugs/C101-dead-gate-kills-bystanders.md). And the search did not do its job either.
With `run`, the agent and the gate all dead, a container [found no weights 16,000 times](bugs/C8f-outsider-after-run-has-gone.md).

**The rule.** A *reader* is a process that has a lease's file or the gate's FIFO open, or descends from one that has, or did when it entered. A volume's containers are proven by their pod's cgroup.
Only those are signalled, through a handle that was opened before they were judged. Where a reader works only tells whether it can be spared.
Anybody else waits at the gate's entrance until the version is whole, and then lands in the real folder.

| where an outsider could wait | outcome |
| --- | --- |
| In `open`, as before | It has already listed or bound the gate's folder, and gets errors if that dies. |
| In the permission check of the mount's root | Weighed. It holds no lock, but `df` and `du -x` make the same call, and would hang for the whole load. |
| In `stat` of the model's folder, answered with ESTALE | Weighed. `mount --bind` makes no such call, so a container would still be given the gate. |
| **In the lookup of the name `model`** | Built. Every path passes it, and the walk crosses the cover only afterwards. |

- The kernel may not remember that name while files are late. So each of a reader's walks costs one more call to the gate, until the version is whole: a `stat` took 24 µs against 3.7 (medians of 3,000, three runs each, a debug build against 0.4.0's release, at a load of 60).
- A *first* lookup of a name makes all others wait for it, the gate's own too. So the gate keeps the name open.
- Any error but EINTR makes the kernel drop the name, with all that is mounted under it. So once the cover is on, the kernel is told to remember the name for good, and it outlives the gate.
- The root's listing leaves the name out, or `du` and `rm -r` of a tier would wait.
- A gate that ends with files missing points the link beneath it to itself, so the path gives ELOOP rather than some of the files.
- A copy that became whole after its path had moved on was never covered. That had only cost speed, but now outsiders waited for ever, so the agent lets any whole, idle copy be covered.

**What went with the search.** A `run` that was not root kept a dead gate's device until an agent had come, for the sake of outsiders, and so a killed reader kept its GPU.
It now does so only while it has a descendant that it may not kill.

**A hang that reading found.** The gate walks its own mount, to bind files. Killed in such a call, that thread could not die, and kept the device and the FIFO: the gate [hung and seemed alive](bugs/C103-killed-gate-waits-for-itself.md).
The entrance needs more such walks, so one thread with neither descriptor now makes them all.

**Cost.** `run --early -- docker run` no longer starts the container early.

**Left.** An outsider is still inside a gate if a reader has bound the folder for it, if the cover does not reach its mount namespace, or if the version is spread.
If that gate dies, its calls fail with ENOTCONN and nobody ends it. A reader with no gate sees the folder while it fills, and so may whoever it gives the path to.
