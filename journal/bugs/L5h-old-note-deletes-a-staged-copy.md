# L5h. An old note of an eviction deleted a copy that had since been staged and pinned
Status: fixed

**How it showed.** A version was evicted with the disk off, staged and pinned after a rollback, and deleted by the upgrade. It came with [L5f](L5f-undone-by-a-tier-that-was-off.md).

**Found by.** A separate review of the disk fixes, on real processes.

**Cause.** The note went only by the age of the copy, which the earlier build had taken up again.

**Fix.** A later pin or prefetch overrules the note. If that cannot be told, nothing is removed.

**Test.** `crates/cache/src/tests/flags.rs::a_note_of_an_eviction_spares_a_copy_that_has_been_staged_or_pinned_since`, which fails without the fix.

**Cost.** None.

**Review,** by a separate review. The first script passes. After a rollback, a prefetch alone or a pin alone kept the copy through the upgrade, and with neither the note removed it.
