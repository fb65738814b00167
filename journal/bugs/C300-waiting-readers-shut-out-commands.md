# C300. Over 512 waiting readers shut every command out
Status: fixed

**Found by** a separate test by a model, at the limits. 0.4.0 has it too.

**How it showed.** `doctor`, `ls`, `pin` and the lookup of a tag failed with 69, 74 or 124 on a live agent.

**Cause.** Each newcomer closed the latest connection that was 100 ms old. Readers come straight back, so no request lived longer, and commands do not ask again.

**Fix.** A connection that waits for a load makes way first.

**Test.** `a_reader_makes_way_before_a_command_that_came_after_it`.
