# H1. As process 1, a waiting `run` ignored SIGTERM, and then started the server
Status: fixed

**How it showed.** A pod that was deleted while it waited kept its place in the queue, and started its server if the model came before
SIGKILL.

**Found by** the first reviews, of fe1f93d.

**Cause.** The kernel drops a signal for process 1 unless it has a handler.

**Fix.** As process 1, every command but the agent, which has its own, installs handlers for TERM, INT, HUP and QUIT that exit with 128 plus
the number. A signal that the caller ignores stays ignored. The exec removes the handlers.

**Test.** `crates/cli/tests/cluster/local/oddities.rs::as_process_1_a_waiting_run_ends_when_it_is_told_to`, which fails without the fix.

**Cost.** None.

**Review.** Ran as process 1, with and without a `/proc` of its own: signals, a timeout and a crash all gave the right code. The first reproduction says fixed.
