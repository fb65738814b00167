# D42: a declared pin keeps a disk that is smaller than its cap

With `tier = "disk"` and `pin = true`, a lower declaration's pin should give way to a higher one, and a tag's old version to its new one.
The rollouts' plan decides that by the tier's cap. If the file system has room for only one and the cap for two, the pin stays, and the new one fails with "No space left" at every try.

Nothing is lost, and `status` shows the failure. Unpinned rollouts do give way, since [the look at the real room](../real-room.md) evicts by their rank.

A fix would give the plan the real room. It must not make a crowded moment final, as moving the cap did.
