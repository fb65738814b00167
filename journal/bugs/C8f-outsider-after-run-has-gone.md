# C8f. Once `run` has been killed, an outsider finds no weights in a dead gate
Status: fixed

**Found by** a review of the release, by a model. It is what the fix of [C8c](C8c-outsider-in-a-dead-gate.md) leaves.

**How it shows.** A process that `run --early` did not start, such as a container, works in the model's folder. `run`, its keeper and its command are killed, and then the agent and the gate.
The outsider's search for weights found none, 16,323 and 16,219 times in the 20 s of two runs.

**Cause.** Calls wait in a dead gate only while somebody [holds its device](../holding-the-device.md). An outsider inherits no copy, and every holder has gone, as has everybody who would kill it.

**Fix.** An outsider [enters only once the version is whole](../who-may-enter-a-gate.md). If the gate dies first, it cannot enter at all, though [a glob takes that for an empty folder](C114-waiting-outsider-in-a-killed-gate.md). That also covers one that came in beside another user's Python or Rust reader.

**Test.** `outsiders::it_never_enters_though_all_our_processes_are_killed`.

**Cost.** `run --early -- docker run` loses its early start.

Two outside scripts asked that the outsider get in first. [A patch](C8f-outsider-after-run-has-gone.patch) lets it wait, and they still fail if it ever finds no weights.
