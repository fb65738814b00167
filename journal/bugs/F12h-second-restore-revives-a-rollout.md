# F12h. A second restore at new URLs revives a cancelled rollout
Status: fixed

**Found by** a separate test of the fleet's fixes, by a model.

**How it showed.** The agent that had cancelled it staged it again.

**Cause.** Each such restore draws a new fleet id, and an agent kept only the last.

**Fix.** It keeps them all.

**Test.** `agents_bring_what_they_know_to_a_backup_at_another_url_and_not_to_another_fleet`.

**Cost.** None.
