# H19a. A load that needed the room of a victim that cannot be removed held up every later load
Status: fixed

**How it showed.** With an immutable folder on the victim, a large load waited at the head of the queue. A small one, for which there was room, waited behind it for ever.

**Cause.** The victim's space counted as something that the end of a lease would free, and nobody may pass a load that waits for that.

**Fix.** That space counts as pinned, so later loads pass.

**Test.** `crates/cache/src/tests/places.rs::a_load_that_needs_the_room_of_such_a_victim_lets_others_pass`, which fails without the fix.

**Cost.** None.

**Review.** Made the victim's file, its folder and the one above immutable, in each memory tier. Small loads passed, with `--no-wait` too, the victim loaded again, and the large load got in once the flag was off. The old binary failed all six.
