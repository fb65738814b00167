# C103. A gate that is killed while it walks its own mount hangs, and seems alive
Status: fixed

**Found by** reading, in a search for why `run_fails_if_the_whole_gate_is_killed…` once hung for 30 s [under load](../eight-failures-under-load.md). That it was this is likely, and not proven.
A separate test of 0.4.0 met it too, in 1 of 35 kills within 12 ms of the last chunk.

**How it showed.** With the gate's answer delayed by `strace`, its readers waited for ever after the kill, and so did the gate.

**Cause.** A thread whose call has been read cannot die until that is answered. It shared its descriptors, so the device and the FIFO stayed open.

**Fix.** One thread makes all such calls, and has neither. The keeper learns of its server's death from a pipe, since it cannot reap one whose thread is stuck.

**Test.** `a_gate_that_is_killed_while_it_waits_for_itself_is_seen_to_have_died`.

**Cost.** One more thread for each gate.
