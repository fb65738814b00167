# F114. A new node wipes the record in a change of secret
Status: fixed

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** All agents restarted with a new secret, and a new node came first. Every declaration was lost.

**Cause.** An agent looked for its fleet's line only while there was none under its secret. Likewise, a record that was begun afresh could drop live entries below its floor.

**Fix.** It looks in any case, unless the line under its secret is older and has wishes. A floor counts only within one fleet. A sealed record that does not parse is not written over.

**Test.** `edits_follow_an_agent_to_a_new_secret_only_within_their_fleet`, and `a_record_that_was_begun_afresh_drops_nothing_of_the_real_one_however_much_it_has_ended`.
