# C2d. Under a hard limit on resident memory, a daemon cannot give up its lease
Status: fixed

**Found by.** A separate test of the readers' fixes, by a model.

**How it showed.** After `ulimit -m 10000000`, the documented steps left the version leased.

**Cause.** Since the fix of [C2](C2-live-server-loses-its-lease.md), giving up is told from `su` by the mark that stays in that limit. A hard limit leaves no room for the mark.

**Fix.** There the soft limit is set just under the hard one, to an odd number of bytes, which neither `ulimit` nor PAM can set.

**Attempts.** The first version failed the test's nested `run`, whose daemon was adopted again. A reading of that showed worse: a nested keeper would have seemed to give up the outer lease. So a nested `run` resets the odd bytes in itself.

**Test.** `a_child_can_give_up_the_lease_under_a_hard_limit_on_memory`.

**Cost.** None. With `ulimit -m 0` there is no room even for that, and the lease is kept.

**What it left.** A lease that is kept until the daemon ends is what promise 125 asks.
