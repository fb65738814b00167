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

The keeper's search read four files of a process, where it had read one. At load averages of 130 to 315, five tests found a killed reader's lease still held after the agent's 3 s of patience, which we made 8 s.

That was traced later. No call blocks: the longest of some 120,000 took 8 ms. The search is simply CPU, mostly the kernel's, for each file that it opens: 0.41 to 0.47 s among 5,700 processes, which a load of 300 on 32 cores would stretch past 3 s.
Among about 2,500 processes it took 156 to 223 ms, where 55530738 took 46 and 59. It now reads `status` only of a marked process, and the small files in one call each, and takes 116 to 198 ms.
We had guessed that parsing in a debug build was the cost, and that was wrong. To skip the environments of processes that are nobody's orphans would save more, but would lose a server that `at` or `nsenter` has started.

So the patience is 3 s again, but the time that the keeper waits for a core does not count, up to 5 s (`leases/closing.rs`).
