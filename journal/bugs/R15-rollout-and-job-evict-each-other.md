# R15. A rollout and a short job evicted each other for as long as the rollout lasted
Status: fixed

**How it showed.** A job ran a version of 8 MB every 3 s, on a node that was to stage one of 26 MB in a tier of 30. In ten rounds the node read 197 MB, and every run waited 2.3 s.

**Found by.** A separate review of the core, on real processes.

**Cause.** A prefetch that had yielded asked again at once, and evicted the job's version in each gap.

**Fix.** A prefetch that has had to begin again from nothing, and then yields once more, rests: 30 s, and twice as long each time, up to an hour. `status` says so. A reader of its version ends the rest.
The same ten rounds took 59 MB, and the last seven runs did not wait.

**Test.** `crates/cli/tests/cluster/local/meetings.rs::a_prefetch_that_a_job_keeps_evicting_rests_and_is_staged_once_that_has_ended` fails without the fix.
The first form, which the review below is of, also rested a prefetch that had lost nothing: `python/tests/test_operating.py::test_a_prefetch_that_has_lost_nothing_does_not_rest` fails on that.

**Cost.** Such a rollout may be staged up to an hour after the job has ended, unless it is cancelled and started again. It still tries about 30 times a day, and each try costs the job its version.
One that yields twice before it has its first chunk rests too.

**Review,** by a separate review. A job that kept evicting a rollout made it rest, and it was staged 31 s after the job, against 5 s before; a reader, a second `prefetch`, a cancel with a new `prefetch`, or a restart staged it within 4 s, and none hung. But with ample room, one small `run` before the first chunk and another much later also start a rest, though nothing was evicted: 37 s against 7 s, 3 times of 3. Rests longer than the first were not run.

**Review,** by a separate review. After the second fix, a prefetch that had lost nothing took 7 s, where the earlier build rested and took 37 s. One that a job kept evicting still rested, and a reader, a second `prefetch`, a cancel with a new one, or a restart staged it within 4 s. On both builds, a job that came back so soon that the prefetch kept its chunks started no rest, and was itself fetched again each time.

**What it left.** A rollout must be tried again (promise 35), and may evict what is neither leased nor pinned (38). So the rare tries break no promise, and nor does a job that fetches its idle version once for each run (8).
