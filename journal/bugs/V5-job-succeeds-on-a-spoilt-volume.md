# V5. A Job succeeded on a spoilt file while the plug-in was away
Status: fixed

**Found by.** A separate test of volumes, by a model.

**How it showed.** It read the wrong bytes, and exited with 0.

**Cause.** Only the plug-in watched the lease.

**Fix.** Every volume has a guard for life, which watches it too.

**Test.** `a_spoilt_file_ends_its_container_while_the_plugin_is_away`.

**Cost.** An idle process for each volume, so every pod needs its cgroup.
