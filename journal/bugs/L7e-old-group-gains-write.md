# L7e. A replaced entry gave its old group the right to write
Status: fixed

**How it showed.** A tag had mode 0640 and the agents' group. Its owner set it again under umask 007 and her own group. The agents could then write it.

**Found by** a separate review of L7c's fix, on real processes. No release had it.

**Cause.** That fix put the old group back, and left the bits that were meant for the new one.

**Fix.** The group's right to write is taken away before the group is changed. An ACL that is kept is kept with its mask.

**Test.** `python/tests/sources/test_umasks.py::test_the_old_group_does_not_get_the_new_groups_right_to_write`, which fails without the fix.

**Cost.** Such a group loses that right even if it had it. `publish` and `tag` need it only on the folder.

**Review,** by a separate review. Replaced a tag in 120 combinations of old mode, ACL, umask and membership. Nobody gained a right that neither the old file nor a new one gave, and no reader was lost when the publisher was in the old group.
