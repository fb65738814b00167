# C101. A dead gate kills processes that have never seen the model
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** A gate died under early volumes, and their pods were removed while it was cleared away. 9 to 19 of 1,000 bystanders got SIGKILL. With a `subPath` bound just then, all did.

**Cause.** A process counted as inside if it saw a bind of the gate. Whether the whole host saw that bind was asked only once for each search. Python had the same rule, and signalled by numbers from any `/proc`.

**Fix.** The search is gone. [Only proven readers are signalled](../who-may-enter-a-gate.md), in Rust and Python, and through a pidfd.

**Test.** `a_dead_gate_ends_nobody_for_what_they_see_or_where_they_work`, and `test_no_signal_reaches_a_process_that_has_taken_a_readers_number`. Every test of gates now keeps a bystander.

**Cost.** Before Linux 6.9, a reader's other threads may run for the second between its stop and its kill. Their calls still wait.
