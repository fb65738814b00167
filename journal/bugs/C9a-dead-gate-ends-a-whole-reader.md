# C9a. A dead gate ends a reader whose version is whole
Status: open

**Found by.** A separate test of one node's leases, by a model.

**How it showed.** A server that works in its model's folder is killed with the gate.

**Cause.** Its working folder is in the gate, which no other gate can take over.

**Fix.** None is possible once the gate is dead. The kernel aborts a FUSE connection for good when its last descriptor closes, and no process can move another's working folder.
If the reader is spared, its next relative `open` fails, which is [C8](C8-daemon-in-a-dead-gate.md)'s wrong answer. Nobody can tell beforehand whether it will make one.

So the two cases look alike and need opposite answers, and promise 122 chooses: a gate's death kills every process that is still inside it.

**Tried.** Making a dead gate's folder work, by binding the tier's file over the gate's once the version is whole. With real processes and a mount made by a script, a relative `open` of that file outlived the gate.
But `ls` failed with ENOTCONN, though the folder had just been listed, and so did a name that the version lacks. To a glob that is an empty model, so such a reader must still be ended.

A reader's keeper could hold the connection for a successor, but could then answer other users' calls.
A real folder with links into the gate would lack its weights in a copy or a bind, as in [C1](C1-copy-of-a-part-lacks-its-weights.md).

**Test.** `a_reader_that_works_in_its_whole_version_outlives_the_gate`, which is expected to fail.

**Cost.** None.

**Weighed since,** and not built: to keep readers' working folders out of the gate. Without `default_permissions` the kernel asks before a `chdir`, and ESTALE would send it on to the real folder once that is whole.
But `cd {} && serve` would then never start early, and neither would a program that only calls `access` on the folder. That cost falls on plain use, and this bug takes a dead gate and gives no wrong answer.
