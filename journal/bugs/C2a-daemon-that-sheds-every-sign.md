# C2a. A daemon that sheds every sign at once, after its launcher has gone, loses its lease
Status: open

**Found by.** A reading of the fix of [C2](C2-live-server-loses-its-lease.md), by a model.

**How it showed.** After `run` has exited, a script that it left starts a server through `su -` and `setsid -f`, with the lease's descriptor closed. The lease ends with the script. In Python, it takes an emptied environment or a new title, and a parent that has gone before the keeper looks.

**Cause.** The server has no mark, no token, no parent and no session that the keeper knows.

**Fix.** C2's fix follows children once a second, and sessions, and this case slips between two looks at any pace. Only an ancestor hears of every orphan, and `run` cannot both stay and return to its caller.

**Tried.** A subreaper between `run` and its command, which passed the command's status up, and stayed until it had no child. The test below then passed.
Of 38 other tests of daemons and signals, 11 failed. By their names, most want only more work: the trial stayed for children that had given up the lease, was listed as the holder, and had the command's words.

It was not kept, for what no such work would mend. Every command would get another parent, though the manual says that `run` is that, and the checker tests it.
And a Python reader can have no ancestor of ours, so half of the bug would stay.

**Test.** `a_daemon_that_sheds_every_sign_after_run_has_gone_keeps_the_lease`, which is expected to fail.

**Cost.** None.
