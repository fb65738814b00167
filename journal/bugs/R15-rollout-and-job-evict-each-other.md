# R15. A rollout and a short job evicted each other for as long as the rollout lasted
Status: fixed

**How it showed.** A job ran a version of 8 MB every 3 s, on a node that was to stage one of 26 MB in a tier of 30. In ten rounds the node read 197 MB, and every run waited 2.3 s.

**Found by.** A tester of the core, on real processes.

**Cause.** A prefetch that had yielded asked again at once, and evicted the job's version in each gap.

**Fix.** A prefetch that has had to begin again from nothing, and then yields once more, rests: 30 s, and twice as long each time, up to an hour. `status` says so. A reader of its version ends the rest.
The same ten rounds took 59 MB, and the last seven runs did not wait.

**Test.** `crates/cli/tests/cluster/local/meetings.rs::a_prefetch_that_a_job_keeps_evicting_rests_and_is_staged_once_that_has_ended` fails without the fix.

**Cost.** Such a rollout may be staged up to an hour after the job has ended, unless it is cancelled and started again. It still tries about 30 times a day, and each try costs the job its version.
One that yields twice before it has its first chunk rests too.
