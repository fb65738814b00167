# H41. A stopped `run` left a compile cache's draft for good, and a volume below the place got no files
Status: fixed

**How it showed.** After SIGTERM during the copy, `.chainload-<digits>` stayed in the place, and `publish --upload` took it into a new version. If a folder in the place was a mount, the copy failed.

**Found by** a separate review of the clients, on real processes.

**Cause.** Only the run that made a draft removed it. Files were renamed out of the draft, which cannot cross mounts.

**Fix.** `publish` leaves drafts out. A later `run` of the same user discards those that are over a day old. A mount gets a draft of its own.

**Test.** `python/tests/test_run_delays.py::test_a_stopped_runs_draft_is_never_published_and_goes_once_it_is_old`,
`python/tests/test_run_delays.py::test_a_compile_cache_reaches_a_volume_below_its_place`, which fail without the fix.

**Cost.** Only names that the present cache has are deleted, since the place may be another user's. So files of another cache's draft stay. What goes to a mount is copied twice.

**Review,** by a separate review. A stopped run's draft was left out of the next publish, and a volume below the place got all its files. The sweep of old drafts was only read.

**What it left.** Files of another cache's old draft only take space. They are never published, and promise 129 has other files in that place stay.
