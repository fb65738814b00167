# B13f. A wrong name is served if the true one is asked for before it has failed
Status: open

**Found by** a model, while fixing [B13e](B13e-wrong-name-beside-the-true-one.md).

**How it shows.** On a lone, cold node with a sound store, `run qwen@D` began 0.7 s before `run llama@D`. Both started, and the node kept the wrong name through a restart.

**Cause.** A cold load's name is tested only by its reads of storage, after admission. The true name's load then fills the copy for both.

**Tried.** B13e's check was run against it, and comes too early to see a rival. Nothing else was built for this case.
To check every new name first is the attempt at [B13b](B13b-wrong-name-with-no-store.md) that was undone. A form of it that refuses only on a clear "absent", and never waits, may be sound, at one more read for each cold load on each node.
A second check, once the copy is whole, would stop only the first run, since the cache has recorded the name by then.

**Test.** `test_so_is_one_that_was_admitted_just_before_the_true_one_came`, which is expected to fail.
