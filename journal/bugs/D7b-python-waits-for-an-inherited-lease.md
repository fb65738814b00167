# D7b. Python under `run --only` queues behind its inherited lease
Status: fixed

**Found by.** A separate test of the readers' fixes, by a model.

**How it showed.** It asked for a part that only that lease kept out, and waited until its timeout. A nested `run` got 73.

**Cause.** The fix of [D7a](D7a-reader-waits-for-its-own-lease.md) was only in Rust. Python knew only the models that it had opened itself.

**Fix.** It looks at its descriptors too, by the same rule.

**Test.** `test_a_part_that_only_an_inherited_lease_keeps_out_is_refused`.

**Cost.** Each `open` lists the process's descriptors.
