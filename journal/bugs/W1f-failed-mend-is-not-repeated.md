# W1f. A running reader never got a rotten file back if the first try failed
Status: fixed

**How it showed.** Rot was found in a leased version while storage was wrong too. Storage was put right, and two minutes later the file still did not open.

**Cause.** A mending load was begun once for each loss.

**Fix.** It is repeated while the copy is leased and lacks files, after a pause that doubles from 1 s to 5 minutes.
The same follows an early load that an agent takes up at its start, and that fails.

**Test.** `crates/cli/tests/cluster/local/rot.rs::a_mending_load_that_fails_is_tried_again_though_no_other_reader_comes` and
`so_is_an_early_load_that_the_next_agent_has_taken_up`. Each fails without the fix.

**Cost.** While storage is wrong, such a node asks it for those chunks every 5 minutes.

**Review.** In 6 of [W1e](W1e-early-copy-with-a-whole-twin.md)'s 24 rounds both copies lost a file while storage was away, with no restart, one or two. Both were whole within 3 s of its return.
