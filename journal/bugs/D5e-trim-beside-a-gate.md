# D5e. A gate kept trimmed files
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** With `--gate binds`, a small part stayed leased and the rest was trimmed for a queued load. That load failed for want of space, 4 times of 6.

**Cause.** [D5](D5-gate-keeps-evicted-files.md)'s fix ended a gate before a removal, but not before a trim.

**Fix.** A trim first ends the gate of each folder that shows one of its files.

**Test.** `the_gate_of_trimmed_files_has_ended_before_their_room_is_used_again`.

**Cost.** Up to 5 s for each frozen gate.
