# D224. A prefetch of a delta rested, though nothing was undone
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** Beside a small load every 2 s, a delta of 4.5 MB was unfinished after 150 s, where 34 MB took 35 s.

**Cause.** A prefetch that yielded twice with no chunk of its version rested, for ever longer. A version has none until its delta is whole.

**Fix.** It rests only if it has lost what it had, or has evicted something and gained nothing.
A delta was also dropped 60 s after each yield, whole or not. That minute now begins when the version's last load ends.

**Test.** `test_a_prefetch_that_yields_while_its_difference_comes_does_not_rest`, which fails without the fix.

**Tried, and undone.** A delta's chunks counted as the version's own. A prefetch with a delta on disk then never rested, and evicted a job's model in 16 of 16 gaps; now in 3.
`test_one_that_a_job_keeps_evicting_rests_though_it_has_its_difference` covers that.

**Cost.** A prefetch that evicts at every try rests, even if its delta is making headway.
