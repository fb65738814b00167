# C5e. Python's `close` hangs beside an older binary
Status: fixed

**Found by.** A separate test of a node's fixes, by a model.

**How it showed.** With 12ddd462's binary on the PATH, a reader closed its model while the agent was away. It still hung once the agent was back.

**Cause.** The fix of [C5b](C5b-changed-range-with-no-agent.md) bred it. That hasher reads its input to the end, and Python now kept the input open, to send chunks.

**Fix.** A reader with no ranges ends the input, so either hasher answers. One with ranges ends its request with `+`. The older hasher exits on that, and the files' times decide, as with no binary.
A new name for the variable was not chosen, since no reader could then hash with a binary of the other age.

**Since 0.4.0** [ranges are copies](../immutable-from-the-first-reader.md), so that fix and its test have gone. `test_a_client_of_the_socket_gets_its_ranges_and_no_hole` and `a_later_change_does_not_reach_a_reader_of_ranges` stand in their place.
