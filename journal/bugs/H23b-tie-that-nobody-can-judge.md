# H23b. A dead reader's tie holds its model
Status: open

**Found by** a separate test of the agents, by a model.

**How it showed.** `evict` refuses after the reader has ended.

**Cause.** This is the rest of [H23](H23-dead-reader-after-a-move.md): the agent cannot tell that reader from a live one.

**Tried.** Taking such a tie for dead. In the test below, `evict` was then no longer refused while the reader still ran, which breaks promise 3.

**No fix is possible.** That test has both cases. Before and after the reader's end, no process holds anything in the tier, and the agent cannot look out of its pid namespace.
It sees the same, and must keep the model in the first case. Neither `run` nor Python makes a tie.

**Test.** `a_tie_that_nobody_can_judge_holds_until_the_operator_deletes_it`, expected to fail.
