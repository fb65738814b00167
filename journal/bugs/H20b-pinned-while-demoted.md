# H20b. A version that was pinned while it was being demoted left the accelerator
Status: fixed

**How it showed.** `pin` exited with 0, and `ls` showed the version whole in the accelerator. A moment later it was only in RAM.

**Found by.** A separate review of the cache, on real processes.

**Cause.** Of two whole copies the later one stayed, pinned or not.

**Fix.** Of a pinned version's two, the one with more in the accelerator stays. It can be demoted again after `unpin`.

**Test.** `crates/cache/src/tests/places.rs::a_version_that_is_pinned_while_it_is_demoted_stays_in_the_accelerator`, which fails without the fix.

**Cost.** The copy is wasted, and the load that wanted the room waits for `unpin`.

**Review,** by a separate review. A separate review pinned a version during its demotion, alone, with a kill of the agent, with a reader, and with repeated `unpin` and `pin`. Each time it stayed in the accelerator with its path, and was demoted after `unpin`.
