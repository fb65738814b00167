# F306. A restored registry loses confirmed commands, once 512 entries have ended
Status: open

**Found by** a separate test by a model, at the limits. 0.4.0 has it too.

**How it shows.** etcd was restored while every agent that had heard an `apply`, a `pin` and a `prefetch` was down. After 800 evictions those agents returned, and dropped all three.

**Cause.** A record takes every entry that it lacks, up to its floor, for one that has ended. A restored record never had some of them.

**Fixed for declarations,** and their tags' moves. An old one of those undoes nothing, so the floor does not apply to them.

**Tried, and undone.** The record kept its widest gaps between edits, and took back any entry from within one. A second test then had an `unpin` and an `evict` among the 800.
The record had dropped those, so the pin and the rollout came back over them. A record that forgets must lose one or the other, and an eviction must hold.
What is left to try is to take back only entries whose group of versions has no later forgotten order. That would save most, but not all.
By the same cause, such a record's list of forgotten orders replaces the one that the absent agents had. A node that has missed those orders too then keeps its copies.

**Test.** `a_declaration_that_a_restore_has_lost_comes_back_however_many_entries_have_ended_since`, and `so_does_a_rollout`, which is expected to fail.
