# S13c. A set of versions exited with 75 without `--no-wait`
Status: fixed

**Found by** a model, by reading the fix of [S13b](S13b-manifests-of-waiting-loads.md).

**How it showed.** A set with 480 MiB of manifests waited beside loads that held as much. It exited with 75 within 90 s, against promises 39 and 41.

**Cause.** A set gave up after 16 tries, lest its manifests never fit together, whoever was in its way.

**Fix.** Any manifest finds room while half of the allowance is free. So a try counts only if the set itself held over half, which takes some 25 versions of 640 GB.
Such a set still gives up after 16 of those, with 1 and that cause. Any other waits for as long as it takes.

**Test.** `the_manifests_of_waiting_loads_share_one_allowance_and_leave_room_for_smaller`, where a set outlasts twenty other loads.
Run once each: the set above now waits until its timeout, and one of 960 MiB, alone, exits with 1, where it gave 75.

**Cost.** After 16 tries, a set may notice room 10 s late.
