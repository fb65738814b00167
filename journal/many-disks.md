# Many disks feed one ring

**The problem.** A region comes back with its disks, and servers are dealt other models than they had. A peer with a version on disk was a seed like any other.
It headed a chain by itself, and its domain imported nothing, so the chain ran at one disk's pace until that disk was judged slow. Then the next disk took its place.

**What we did.** A holder says that its copy is on disk. It then counts as a partial holder: the ring stays whole, each disk feeds one place in it, and the domain still imports.
Chunks are drawn from disks by lot, so that they read different ones. Disks are judged together, and only while a loader's link has room, and then storage makes up the rest.
We also thought of giving each disk a lane. That needs equal disks, and a connection from every loader to every disk, so it was not built.

An outside check ran 24 agents in four racks, with two models that swap places after a reboot. Links carry 1.25 MB/s and disks 0.3, and the floor is 12.8 s.
These are single runs on a busy machine, and the new build was a debug one.

| | 0.2.0: slowest, copies | now |
| --- | --- | --- |
| each rack had both models | 43.2 s, 0.34 | 14.6 s, 0 |
| each rack had one | 13.7 s, 0 | 14.4 s, 0 |

In the second case six disks already shared the lanes out of a rack.

**The peak rate.** To know that its link has room, an agent that has just started needs to know what the link can carry. That is now kept in `--state-dir`.
Seven eighths of it are recalled, so the peak of a link that has been replaced fades. The runs above had both changes, and we did not time this one by itself.
