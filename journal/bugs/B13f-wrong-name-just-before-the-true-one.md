# B13f. A wrong name is served if the true one is asked for before it has failed
Status: fixed

**Found by** a model, while fixing [B13e](B13e-wrong-name-beside-the-true-one.md).

**How it shows.** On a lone, cold node with a sound store, `run qwen@D` began 0.7 s before `run llama@D`. Both started, and the node kept the wrong name through a restart.

**Cause.** A cold load's name is tested only by its reads of storage, after admission. The true name's load then fills the copy for both.

**Tried.** B13e's check was run against it, and comes too early to see a rival.
To check every new name first is the attempt at [B13b](B13b-wrong-name-with-no-store.md) that was undone. A form of it that refuses only on a clear "absent", and never waits, may be sound, at one more read for each cold load on each node.
A second check, once the copy is whole, would stop only the first run, since the cache has recorded the name by then.

**Narrowed.** A name that is new to the node no longer joins a load that has yet to get a byte. It waits until that load has a chunk or has failed, for at most 10 s.
So the wrong name fails as it would alone, and goes with its empty copy. The rule reads nothing and refuses nothing, so it cannot fail a true name whose mirror lags.

On one cold node, alone or with two idle peers, the true name came 0.05 to 1.5 s after the wrong one, once at each of six gaps:

| | before | after |
| --- | --- | --- |
| the wrong name started, was listed, and loaded after a restart | 12 of 12 | 0 of 12 |
| the true name's load, s | 0.3 to 2.2 | 0.2 to 2.2 |

A true second name took 0.8 s in both builds, behind a read of 1 s. A plain cold load on one node made 6 requests in both.

**What that left.** The wrong name still starts if both loads wait for room and are admitted together, or if its own reads hang for those 10 s. Both were run.
By a reading, so does one whose admission is still under way when the true name comes. One that gets chunks from peers is B13b.

**Fix.** [A name is verified once, before admission](../verified-names.md).

**Test.** `test_so_is_one_whose_own_reads_hang_until_the_true_one_has_joined_it`.

**Cost.** A name that neither the node nor a peer has verified waits for the store.
