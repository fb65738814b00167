# C2a. A daemon that sheds every sign at once, after its launcher has gone, loses its lease
Status: open

**Found by.** A reading of the fix of [C2](C2-live-server-loses-its-lease.md), by a model.

**How it showed.** After `run` has exited, a script that it left starts a server through `su -` and `setsid -f`, with the lease's descriptor closed. The lease ends with the script. In Python, it takes an emptied environment or a new title, and a parent that has gone before the keeper looks.

**Cause.** The server has no mark, no token, no parent and no session that the keeper knows.

**Fix.** C2's fix follows children once a second, and sessions, and this case slips between two looks at any pace. Only an ancestor hears of every orphan, and `run` cannot both stay and return to its caller. A keeper between `run` and its command would be one, but signals, job control and the command's parent would all change. That was not built.

**Test.** `a_daemon_that_sheds_every_sign_after_run_has_gone_keeps_the_lease`, which is expected to fail.

**Cost.** None.
