# H23b. A dead reader's tie holds its model
Status: open

**Found by** a separate test of the agents, by a model.

**How it showed.** `evict` refuses after the reader has ended.

**Cause.** This is the rest of [H23](H23-dead-reader-after-a-move.md): the agent cannot tell that reader from a live one.

**Fix.** None has been built.

**Test.** `a_tie_that_nobody_can_judge_holds_until_the_operator_deletes_it`, expected to fail.
