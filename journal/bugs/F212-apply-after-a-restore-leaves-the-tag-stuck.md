# F212. After a restore and an `apply`, the fleet ignores the next `tag`
Status: fixed

**Found by** a separate test of the fixes to 0.4.0. The store was restored, and the fleet's version was tagged and applied again. The next move was not followed.

**Cause.** For the same version `apply` kept the fleet's higher number of the move, in case it came from a mirror that lags.

**Fix.** It takes the lower number from an agent that has seen its store at the higher one, as it does for another version.

**Test.** `wanted::tests::an_apply_after_a_restore_lets_the_next_move_count_though_the_version_is_the_same`.

**Cost.** An agent that has restarted since the restore cannot tell it from a mirror that lags. It still refuses the next version, and says to apply a file without the tag first.
