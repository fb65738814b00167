# F18. The 12 digits of a withdrawn version are refused
Status: fixed

**Found by** a separate test of the operator's tools, by a model.

**How it showed.** Once its records were deleted, `--cancel`, `evict --fleet` and `ls --fleet` exited with 66, while other nodes held it.

**Cause.** The digits were looked up only in the store and on the asked node.

**Fix.** Those commands then look among the rollouts and their targets' copies. If they find nothing and a node is absent, they exit with 1.

**Test.** `test_the_digits_that_status_shows_still_name_a_version_that_is_withdrawn`.

**Cost.** None.
