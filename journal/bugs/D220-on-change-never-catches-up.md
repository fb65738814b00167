# D220. `--on-change` never caught up with a tag that moved more often than a load takes
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** A load took 3 s, and the tag moved every 2 s. The engine got none of 20 versions, with no warning.

**Cause.** Every load whose tag had moved on was given up, even a finished one.

**Fix.** Only the first is, so a mistaken tag that is put right in time still never reaches the engine. Until the engine has caught up, a later load is given up only if
the tag returns to the version that is served or moves to one in memory, or if it gains nothing for 20 s, which doubles each time. Finishing every load was rejected, since one that hangs would block a rollback.
The engine now gets 11 of the 20.

**Test.** `test_a_tag_that_moves_during_every_load_is_followed`, which fails without the fix.

At first, a rollback to a version in memory also waited for the withdrawn one, 17 to 19 s in a separate test. It now takes 1 s (`test_a_rollback_to_a_cached_version_waits_for_no_load`).

**Cost.** While it lags, the engine may be given a version that the tag has left, and a rollback to one that is not in memory waits for that load.
