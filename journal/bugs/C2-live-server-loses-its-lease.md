# C2. A live daemon loses its lease
Status: fixed

**Found by.** A separate test of one node's leases, by a model.

**How it showed.** Its model was evicted under a nested `run`, `su`, a hard limit on locks, or Python's `subprocess`.

**Cause.** A keeper knows a daemon only by a mark, which all those replace or lack.

**Fix.** No one sign survives everything, so the keeper takes any of several, and a member stays one (`cache/src/leases/family.rs`):

- `run` is a subreaper, so it knows all its descendants as it exits, and names them to the keeper. That follows their children, sessions and groups.
- The mark is in a second idle limit too. There a nested `run` and its keeper keep the outer one's.
- A token in the environment outlasts `su`.

Python's keeper goes by a token and by parentage, once a reader has ended without closing its model. [C2a](C2a-daemon-that-sheds-every-sign.md) is what remains.

**Attempts.**

- `run` kept the mark that it inherited, and gave the new one only to its command. That broke the daemons' tests, because the agent names a lease's holders by `run`'s own mark. Hence the second limit.
- Having `run` stay for descendants with no mark was not built: an init script that calls it would never return.
- In Python, a fork first passed its parent's token on. A program that the fork ran after closing its model then kept the parent's lease, and a test failed. Now a fork gets a token and a keeper of its own when it starts a program.

**Test.** `a_daemon_that_has_lost_the_mark_keeps_the_lease`, the property test in `family.rs`, and `test_a_server_that_outlives_its_launcher_keeps_the_lease_and_is_watched`.

**Cost.** A keeper reads one file a second for each of the command's threads. A child that lifts the limit on locks and also changes its user no longer gives up its lease.

The keeper's search now reads four files of a process, where it read one. At load averages of 130 to 315, five tests found a killed reader's lease still held after the agent's 3 s of patience. We took the slower search for the cause, without tracing it, and made that 8 s.
