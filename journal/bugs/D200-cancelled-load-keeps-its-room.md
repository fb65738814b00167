# D200. A cancelled load keeps all its room while its last reads crawl
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** RAM had room for one version, and storage crawled. The operator gave up the new version and went back to the old, which was on disk. That queued, "held by new (loading)", for over a minute, and `--no-wait` gave 75.

**Cause.** A chunk in flight keeps its load's claim, and so the whole reservation. Only a prefetch's fetches were ever given up for a reader.

**Fix.** A claim counts those who wait for it. With none left it is a prefetch's, and the existing rule gives its fetches 3 s once a reader needs their room.
Giving them up at the cancel would be simpler, but a retry would then read those chunks twice, against promise 5.

**Test.** `tiers::a_cancelled_loads_reads_do_not_keep_its_room_from_a_version_on_disk`. A first draft slowed storage so much that the reads timed out, and passed without the fix.

**Cost.** Such chunks are read again if the version is asked for later.
