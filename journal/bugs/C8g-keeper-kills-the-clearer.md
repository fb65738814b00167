# C8g. A reader's keeper kills the process that clears a dead gate
Status: fixed

**How it showed.** After a gate's death the agent logged `failure=the gate gave no answer`. If another user still held the device, killed readers could not finish dying, the gate stayed mounted, and the agent tended no other gate, until that holder ended.
Starved of CPU, 4 of 14 runs of `a_dead_gate_is_cleared_though_another_user_keeps_its_device` hung so.

**Cause.** There were two. The process that clears a gate keeps its root open, so a root keeper or Rust reader took it for one inside, and killed it.
The agent then went on to make the next gate's link inside the dead mount. That call waits for as long as anyone has the device, so it never tried again.

**Fix.** `insiders` leaves out the gate's own processes, by their name. If a dead gate is still mounted, `TendedGate::open` fails at once, as it did when nobody held the device, and the next review clears it.

**Test.** `a_keeper_spares_the_process_that_clears_a_dead_gate` and `a_held_gate_is_cleared_though_the_first_process_that_tries_is_killed`. Both failed without the fix. With it, the starved test passed 30 of 30.

**Cost.** A process that names itself `model-gate` is not killed for being inside a dead gate, and gets that gate's errors.
A spread version makes no link, so its path is unchanged: if its first clearing fails, the next gate's mount is still tried. That case has no test.
