# C2a. A daemon that sheds every sign at once, after its launcher has gone, loses its lease
Status: fixed

**Found by.** A reading of the fix of [C2](C2-live-server-loses-its-lease.md), by a model.

**How it showed.** After `run` has exited, a script that it left starts a server through `su -` and `setsid -f`, with the lease's descriptor closed. The lease ends with the script. In Python, it takes an emptied environment or a new title, and a parent that has gone before the keeper looks.

**Cause.** The server has no mark, no token, no parent and no session that the keeper knows.

**Fix.** Only an ancestor hears of every orphan. So the keeper is the command's parent, and [a lease is held by ancestry or by a descriptor](../leases-by-ancestry.md).
A Python reader can have no ancestor of ours, so its children need `fileno()` or their own `open`.

An earlier trial of this was dropped, since the manual then said that `run` is the parent.

**Test.** `a_daemon_that_sheds_every_sign_after_run_has_gone_keeps_the_lease`.

**Cost.** The command has another parent, and no descendant can give up its lease.
