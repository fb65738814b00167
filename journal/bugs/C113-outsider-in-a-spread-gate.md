# C113. An outsider that is inside a gate all the same gets errors when that dies
Status: open

**Found by** the design of [the gate's entrance](../who-may-enter-a-gate.md).

**How it shows.** A process with no lease works in a spread version, whose gate then dies. Its calls fail with ENOTCONN, and a glob finds no weights. So do those of one for which a reader bound the folder in mid-load.

**Cause.** A spread version has no real folder to land in, so an outsider enters the gate itself once all the files are there. 0.4.0 killed it with the gate, by a rule that [also killed bystanders](C101-dead-gate-kills-bystanders.md).

**Attempts.** None was built. To keep it out for good would break the path of a pinned version, which needs no lease. The fix is to show a whole spread version [with no process](../holding-the-device.md#any-user-may-hold-it).

**Test.** `outsiders::and_keeps_its_files_if_that_gate_dies` is expected to fail.
