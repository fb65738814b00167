# H28. With umask 027, other users could not load from the default tier
Status: fixed

**How it showed.** `/dev/shm/chainload` got mode 750, and members of `--socket-group` could not enter it.

**Found by** the first reviews, of fe1f93d.

**Cause.** The agent made that folder before it set its own umask.

**Fix.** It sets the umask first. A folder that an older agent left keeps its mode until the next reboot, or a `chmod 755`.

**Test.** `crates/cli/tests/cluster/local/ownership.rs::a_strict_umask_does_not_lock_readers_out_of_the_default_tier`, which fails without
the fix.

**Cost.** None.

**Review.** Started an agent with umask 077 on a tier two missing folders deep. Another user loaded from it, plainly and early.
