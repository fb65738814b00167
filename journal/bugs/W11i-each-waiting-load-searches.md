# W11i. Each load that needed room made its own search for daemons
Status: fixed

**How it showed.** In the review of [W11f](W11f-daemon-under-run-drops-its-lease.md). With 200 readers and 40 queued loads, 20 short readers cost the agent 12 to 20 s of CPU, instead of 1 s. On two cores, a test also
found a mended version "being loaded" after its last reader, and `evict` refused.

**Cause.** At each poll, each such load looked at every reader on the node, and started a thread to search `/proc` if one had ended. A mending load went on waiting for its search
after another load had made the version whole.

**Fix.** One search runs at a time, and those who wait share the next. A look stops at each replica's first sure lease. A load stops waiting once it needs no room,
and `evict` looks for loads after its search, not before.

**Test.** `crates/cache/src/tests/locks.rs::loads_that_need_room_share_a_search_and_do_not_look_at_every_reader`, which counted 15 searches and 8,284 looks without the fix.
The mending load has no test of its own. With each search delayed by 0.7 s, `evict` was refused in 3 rounds of 4 before the fix, and in none of 4 after it.
One that is slow for another reason is [W15b](W15b-evict-refused-for-an-abandoned-load.md).

**Cost.** While readers keep ending, `ls`, `evict` and a load that needs room may each wait for three searches in turn, or for more if the load must queue. `evict` does so twice.

**Review.** The test fails with the cache as it was before the fix. Ten loads queued behind a daemon stayed queued while four other readers came and went, and all were served once it was killed.
The CPU figures were not measured again. The slow mending load was a bug of its own, now fixed.
