# D400. The folders of one version's idle parts kept another out for good
Status: fixed

**Found by** a separate test of the clients, by a model. 0.4.0 has it too.

**How it showed.** Two versions fitted a tier together. After 31 jobs had each read a part of the first, which was pinned, the second got 75, or queued until its timeout. With no pin it evicted all of the first.

**Cause.** A part's folder is charged, and the planner frees only files. The fix of [D303](D303-idle-parts-evict-the-model.md) swept only the load's own versions.

**Fix.** Before each look at the queue, a load sweeps every version's idle folders if the planner's next step would differ without them.

**Test.** `parts::the_folders_of_idle_parts_give_way_to_another_version`.

**Cost.** Up to two more plans for each look, on a node that has idle parts and lacks free room.
