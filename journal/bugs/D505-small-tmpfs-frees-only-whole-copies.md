# D505. On a tmpfs that is smaller than its tier, only whole copies of other versions make room
Status: open

**Found by** a separate test of the clients, by a model. 0.4.0 has it too.

**How it shows.** Each of these passes if the tier has the tmpfs's size.
- A load fails with "No space left on device" beside an idle part of its own version.
- It queues for as long as one small file of another version is leased, though that one's weights are idle.
- It fails if the accelerator's tmpfs is too small for it, though RAM is empty.
- With four busy readers of six whole versions, 0.3 to 1% of the loads fail in the same way.

**Cause.** Placing and trimming go by the caps. The file system's room is looked at afterwards (`cache/src/load/real_room.rs`), and that step can only evict. It also compares free bytes with sums that were taken at another moment, so pages that are being written or freed count twice, or not at all.

**Fix.** None was built. Planning with `real_caps`, where the load fits in those, should cure all four. But three things rely on the caps: the short cut for a load that has free room, the rule for passing, and loads on credit, which would write before their victims' pages are back.

**Tried, and not kept,** for the last case ([the patch](D505-look-again.patch)). Waiting for other loads' victims and then looking again changed nothing: 20 of 1,979 loads failed. With a second look at the free bytes in admission too, 6 of 7,186 did. The race is narrower then, but still there.

**Test.** `memory::it_gives_up_the_idle_files_of_the_version_that_is_loading` shows the first case, and is expected to fail. The last is a race, and has no test of its own.
