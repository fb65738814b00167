# H9. The ledger measures a hung disk on the agent's only thread
Status: fixed

**How it showed.** A prefetch let go of a copy whose disk hung, and the whole agent stopped.

**Found by** the first reviews, of fe1f93d.

**Cause.** The ledger walked the copy's folder under its lock.

**Fix.** The ledger reads a stored number, which the sync or a thread of its own provides. No descriptor on disk is closed under the lock either.
In a debug build, every use of a path on disk asserts that its thread may hang (`tiers/root.rs`), so the tests find the next of this class. See also H9a and H9b.

**Test.** `crates/cli/tests/cluster/local/disks/hangs.rs::a_prefetch_that_lets_go_of_a_copy_that_hangs_does_not_stop_the_agent`, which fails without the fix.

**Cost.** An abandoned copy on disk gives its unused room back a moment later.

**Review.** The first reproduction passes, and a debug build met no assertion under commands of all kinds at once. Found L6b. The change to `descriptors.rs` only names the same folder by another path.
