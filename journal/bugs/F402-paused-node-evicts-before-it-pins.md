# F402. A node that was paused evicts a version before it takes the pin that it missed
Status: fixed

**Found by** a separate test of [F301](F301-returning-node-evicts-before-it-pins.md)'s fix, by a model.

**How it showed.** `pin --fleet` succeeded while an agent was paused. A `run` that was waiting at its socket evicted that version as soon as the agent woke.

**Cause.** Only a start counted as a return.

**Fix.** So does any gap of 4 s in the agent's running. It reads the record, for up to 1 s, before a load may evict.

**Test.** `a_node_that_was_paused_pins_before_a_waiting_reader_can_evict`.

**What cannot be fixed.** A node that is cut off from the registry has not heard the pin, and no load may wait for a registry. It evicts, and pins the version when it next has it.
