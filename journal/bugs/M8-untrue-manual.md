# M8. The manual has untrue and contradictory sentences
Status: fixed

**Found by** a separate test of the manual, and a reading of it against the promises, by a model.

**How it showed.** Ten sentences were untrue, 18 places contradicted each other, and eight promises were weakened.

**Cause.** Features rewrote their own page, and not the others.

**Fix.** The sentences now agree with the code. Of the weakened promises:

| promise | outcome |
| --- | --- |
| 32 and 36, absent nodes | The code keeps the stronger one: [M8b](M8b-success-past-an-absent-node.md). |
| 1 and 56, descriptors | An open bug: [M8a](M8a-descriptor-shows-holes.md). |
| 20, readers of storage | An open bug: [P7e](P7e-a-reader-for-each-version.md). |
| 37, backups of etcd | See F12 and its followers. |
| 2, parts | It speaks only of a reader that names a part. |
| 41, `--no-wait` in a drain | Both cannot hold: if such readers passed, overlapping ones would keep a queued load out for ever, which breaks promise 4. The list of exit codes now names the drain. |
| 47, a whole compile cache | Both of its halves cannot hold for a slow copy. The bound on the wait wins, since an engine can compile again. |

**Test.** `scripts/links`, and the tests that generate the reference. No test holds prose to the code.
