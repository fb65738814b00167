# The disk tier's real room

**Problem.** The chart gives the disk tier 2 TB. On a 300 MB disk, the tier took the last byte and then kept its oldest versions for good. A kubelet evicts pods below 15% free.

**First try: move the cap.** Once a second, while nothing was being written, the cap became what the tier held plus what was free, less 15%. Eviction then needed no change.
It passed the original case (31% free, newest version on disk), and a separate test broke it twice within half an hour:

- A `run` that waited for the agent came before the first look, and took the disk to 96%.
- A disk that was crowded for a few seconds made a rollout "too large", which is final. Much code takes a cap for a constant.

**Chosen: look when a copy is about to be written** (`cache/src/disk/room.rs`). The cap stays. A copy that would pass the room evicts idle copies, or fails as on a full disk, which is already counted and tried again.
The two cases now give 51% used, and a rollout that is staged 15 s after the disk is cleared.

A prefetch first evicted only idle copies here, so a later rollout never displaced an earlier one. It now evicts by its rank, as for the cap. Declared pins [give way by the room last found](bugs/D42-declared-pin-keeps-a-small-disk.md).

**Not chosen:** giving room back when other files grow. One full disk would then empty the tier. And a strict 15% would turn the tier off on any crowded laptop, so it may always have 1%.

The memory tiers [follow the same rule](memory-limits.md).

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/concepts/tiers.md) leaves out.

**Tiers and leases**

The disk tier also goes by its file system's real room. It grows until 15% of that is free, and then evicts to make way for newer versions.
A copy that still finds no room fails as on a full disk, and is tried again. Where other files have taken more, the tier keeps what it has, and may always have 1% of the disk.
