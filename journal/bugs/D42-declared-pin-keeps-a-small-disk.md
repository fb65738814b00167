# D42: a declared pin keeps a disk that is smaller than its cap
Status: fixed

With `tier = "disk"` and `pin = true`, a lower declaration's pin should give way to a higher one, and a tag's old version to its new one.
The rollouts' plan decides that by the tier's cap. If the file system has room for only one and the cap for two, the pin stays, and the new one fails with "No space left" at every try.

Nothing is lost, and `status` shows the failure. Unpinned rollouts do give way, since [the look at the real room](../real-room.md) evicts by their rank.

**Fix.** The cache remembers the room that it last found. The plan of pins goes by that, and awaits a declaration that has failed and does not fit in it.
So the lower pin is released, and the next try, 15 s later, evicts by rank. Rollouts are still refused only by the cap, so a crowded moment is not final: if the disk clears, the lower one is pinned again.
