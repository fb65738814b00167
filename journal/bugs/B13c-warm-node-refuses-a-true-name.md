# B13c. A node whose mirror lags refuses a true name of a version that it holds
Status: fixed

**Found by** a separate test of the store's fixes, by a model.

**How it showed.** A version was published under a second name. The node that held it exited with 66, while a cold one with the same mirror loaded it.

**Cause.** The fix of B13a believed the node's own store alone, against promise 12.

**Fix.** Before it refuses, the node asks up to eight agents of its domain and eight of others to look in their stores. Earlier builds answer that with nothing, so the protocol keeps its number.

**Test.** `test_a_warm_node_whose_mirror_lags_takes_a_peers_word_for_a_name`.

**Cost.** A refusal can take 3 s longer. If all that are asked lag too, it stands until one catches up.

**What it left.** A refusal although a peer that was not asked knows the name is [B13d](B13d-few-peers-are-asked-for-a-name.md).
