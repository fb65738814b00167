# F303. A node that last ran 0.4.0 never obeys what the record has forgotten
Status: fixed

**Found by** a separate test by a model, at the limits.

**How it showed.** It was away for an `unpin`, an `evict` and 260 more commands, and returned upgraded. It kept the pin and the copy.

**Cause.** 0.4.0's marks say neither how far it had read, nor whose a pin is.

**Fix.** The record that it remembered stands for the first. A pin is the fleet's if its order came after the last local command.

**Test.** `a_node_that_was_last_run_by_0_4_0_obeys_what_the_record_has_since_forgotten`.
