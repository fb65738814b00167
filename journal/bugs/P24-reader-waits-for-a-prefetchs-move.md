# P24. A plain `run` waited for all of a prefetch's copying between the memory tiers
Status: fixed

**How it showed.** 1.3 GB was whole in RAM, and a prefetch had begun to move it up. `ls` said "ready", but `run` waited for the copy. A reader of another version, which fitted in free memory, likewise waited for a demotion.

**Found by.** A tester of the cache, on real processes. The second case by reading.

**Cause.** The budget of 1 GiB held only for copying that the reader itself began.

**Fix.** A plain reader joins a promotion only within that budget. Beside another version's larger move, it takes room that is free.

**Test.** The two in `crates/cache/src/tests/big_moves.rs`. Both fail without the fix.

**Cost.** Both copies stay until that reader has gone. A reader still waits if something must be evicted for it, or if its own version is spread and [is moving up](L14a-version-evicted-for-itself.md).
