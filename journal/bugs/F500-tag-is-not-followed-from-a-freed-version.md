# F500. A declared tag is not followed, if its version has gone while the agents were off
Status: fixed

**Found by** a separate test by a model. The rule that a store must have been where the fleet is bred it.

**How it showed.** All agents were stopped, the tag moved, and the old version was freed. They kept that one pinned, and `apply` failed on every node.

**Cause.** After a restart, the only proof that a store had been where the fleet is was that it still had that version.

**Fix.** The tag's own history is proof too, for up to 100 moves. Beyond that, and for a hub's name, which has no history, `apply` says to apply a file without it first.

**Test.** `test_a_declared_tag_is_followed_though_its_version_went_while_the_agents_were_off`.
