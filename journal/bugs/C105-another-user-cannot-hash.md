# C105. Another user's job succeeds on changed bytes
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** The files had no immutable flag, the agent was down, and root wrote through a mapping. A job of a user that was neither root nor the agent's exited with 0.

**Cause.** A reader found the manifest by listing the tier, which other users may not. It then went by dates alone.

**Fix.** It opens the record by its name, which follows from the lease's.

**Test.** `last_look::and_for_a_user_that_is_neither_root_nor_the_agents`.

**Cost.** Such a reader now hashes its files if it ends while no agent runs.
