# D5j. A gate that a trim has ended is taken for dead
Status: fixed

**How it showed.** With no fault, an agent that was short of room logged "a gate has died" about 25 times in 105 s, each time after a trim. No reader was seen to be harmed.

**Cause.** [The trim](D5e-trim-beside-a-gate.md) unmounts a living gate. That took it for a stranger's unmount, and left its FIFO behind, which is the sign of a death.

**Fix.** The agent dismisses the gate first, and a dismissed gate removes that FIFO whoever has unmounted it.

**Test.** `the_gate_of_trimmed_files_has_ended_before_their_room_is_used_again`, which failed 4 times of 4 without the fix.
