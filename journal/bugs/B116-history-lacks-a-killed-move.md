# B116. A tag's history lacks a version that lookups gave
Status: open

**Found by** reading the fix of B113.

**How it shows.** Two commands move one tag, and both stall for over 5 s, each with its move on the way. The first lands, lookups give its version, and then the second lands. The tag ends right, but `tag-history` and `tag --back` pass over the first, and if its command wakes it moves the tag again. The history also lacks a confirmed move by 0.4.0 that overlaps with one of ours and is passed over, since that release does not make it again.

**Cause.** The second was decided without the first, and readers had stopped waiting for it.

**Why it is open.** Readers cannot write, and a request cannot be recalled. So they must either wait for ever, which was [B113](B113-two-killed-tags-take-the-tag-down.md), or guess. A store that honours conditional writes could close it: see [the design](../fenced-moves.md).

**Test.** `python/tests/sources/test_tag_histories.py::test_the_history_has_a_move_that_showed_while_its_rival_was_stalled` is expected to fail.
