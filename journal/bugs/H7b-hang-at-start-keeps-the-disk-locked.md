# H7b. An agent whose disk hung as it started keeps the next one from starting
Status: fixed

**How it showed.** By reading, and then in the test. The next agent said "another agent is using … as its disk tier", and exited.

**Cause.** The first write to the disk was made by the thread that had just locked the tier. When it was left behind, nobody could unlock that.

**Fix.** The tier is locked and tried in two steps, and is unlocked if the second hangs.

**Test.** `crates/cache/src/tests/disk.rs::a_write_that_hangs_at_the_start_does_not_keep_the_next_agent_out`, which fails without the fix.

**Cost.** None.

**Review.** Four agents in turn started on a frozen disk, and ended by SIGTERM or SIGKILL. Each served within 15 s, and the fifth had the disk again after the thaw.
