# D200. A cancelled load keeps all its room while its last reads crawl
Status: open

**Found by** a separate test of 0.4.0.

**How it showed.** RAM had room for one version, and storage crawled. The operator gave up the new version and went back to the old, which was on disk. That queued, "held by new (loading)", for over a minute, and `--no-wait` gave 75.

**Cause.** A chunk in flight keeps its load's claim, and so the whole reservation. Only a prefetch's fetches were ever given up for a reader.

**Fix.** None. One was built, and undone (404939c8). A claim with no waiters counted as a prefetch's, whose fetches get 3 s once a reader needs their room. Going back then took 4 s.
But a separate test, on storage that took 8 s for every chunk, had a rack peer still loading. It read 2 or 3 of 16 chunks again, and promise 5 does not excuse a cancelled load. Promise 3 allows the wait.
The reads may be given up only if no other node wants their chunks, which only the leader knows. Or the claim could shrink to the chunks in flight.

Three narrower cures were weighed since, and not built. Giving up only where no peer is connected helps a lone node and no fleet. Giving up only reads that promise 5 calls overdue still waits twenty times a read's usual time.
And a claim that shrinks frees nothing of a file that has a chunk in flight, since only whole files go.

**Test.** `tiers::a_cancelled_loads_reads_do_not_keep_its_room_from_a_version_on_disk`, which is expected to fail. A first draft slowed storage so much that the reads timed out, and passed.

**Cost.** None.
