# P6b. A link that has healed is still taken for fallen
Status: open

**How it showed.** In the checker's `crawl`, seed 470202, a node's link collapsed, and healed 4 s later. It then loaded 6 MB in a second. Two seconds on, at the start of its next load,
it was judged "all but stopped", and lost its reads. Its mate, whose link had just collapsed, read for both, so it got 100 kB/s for 21.9 s, until the rig mended that link.
On seed 105196, a node that had last crawled 11 s before was judged so, and took 10.2 s.
**Cause.** An agent remembers its own fall for 20 s. It forgets sooner only if bytes come well for 1.25 s on end, or at 70% of its peak rate (`health/meter.rs`), and a short load from storage does neither.
From reading the code: fed by a slow mate, it then looks fallen anew. And a node that knows itself to have fallen clears the other end, so the mate was only judged slow.
**Fix.** None yet. Forgetting the fall at a seventh of the peak rate, counted by the chunk, passed the test below, but changed little: in 220 of `crawl`'s races the healthy node was condemned 27 times, against 34.
A node that heals while it is idle has nothing to go by. The simulator shows neither the verdict nor the wait, in some 2,000 runs of such cases.
**Test.** `crates/chain/src/health/meter.rs::a_fall_is_forgotten_once_a_short_load_has_come_well`, which is expected to fail.
**Cost.** None.
