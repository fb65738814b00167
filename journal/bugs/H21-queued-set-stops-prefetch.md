# H21. A queued `run --with` stopped every prefetch
Status: fixed

**How it showed.** While a set waited for space, even `prefetch --tier disk` made no progress.

**Found by** the first reviews, of fe1f93d.

**Cause.** Only the set's first version was marked as queued. The others counted as using the link.

**Fix.** All are marked.

**Test.** `crates/cli/tests/cluster/companions.rs::a_queued_set_does_not_hold_up_a_prefetch_to_disk`, which fails without the fix.

**Cost.** None.

**Review.** A prefetch to disk ended beside a queued set and a queued `--tier accel` load, and both got in once the lease had ended.
