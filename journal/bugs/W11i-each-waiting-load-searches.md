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
A mending load that is slow for another reason still counts as loading until it next looks for its readers, within 0.5 s. So at a load over 200, on two cores,
`users::what_even_root_alters_is_put_right_for_the_next_reader_while_another_has_its_lease` failed once more. That was before `evict` looked for loads last, and the window has not been closed.

**Cost.** While readers keep ending, `ls`, `evict` and a load that needs room may each wait for three searches in turn, or for more if the load must queue. `evict` does so twice.

**Review.** None yet.
