# P10. Loads failed although each chunk could be read by some node
Status: fixed

**How it showed.** One node lacked the first file, another the second, and the rest were denied. Every load failed in 12 of 33
trials.
**Found by** the first reviews, of fe1f93d.
**Cause.** A lender had one more turn for each checked chunk, and could spend it on another chunk. The last 1.5 s of an inquiry
ran while lenders were still trying.
**Fix.** During a check a lender stands down only for failing on that chunk. The last 1.5 s begin when the last hope has gone, and
a census no longer restarts the inquiry.
**Test.** `testing/sim/tests/sim/storage_views.rs::two_hosts_that_each_lack_a_file_supply_all_the_others`, which fails without the
fix.
**Cost.** A few more reads that fail.

**Review.** Only read, and its test was run.
