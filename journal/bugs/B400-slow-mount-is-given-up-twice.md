# B400. A mount that is always slow is given up on twice
Status: open

**Found by** measuring the fix of [D223](D223-outage-is-learnt-as-slowness.md), which caused it.

**How it shows.** With opens of 15 s, a lone node's first load of 2 MB takes 76 s, where 0.4.0 took 47. It recurs after each long idle spell.

**Cause.** Patience is earned only by a second slow call in a row, and the result of a call that was given up is thrown away.

**Why patience cannot cure it.** After one slow call and 12 s of the next, a slow mount and one that has hung again look the same, and a hang may cost others only 12 s. Learning from the first call was D223.

**Not tried.** A retry could take over the result of the call that was given up, so that each file is opened once. That needs a table of late results beside the watchdog.
It would not be safe for a tag or a record, which may have been replaced since it was opened.

**Test.** `an_open_that_comes_late_is_not_made_again`, which is expected to fail.
