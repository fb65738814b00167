# A7f. A silent node that `--at-least` excused cost `gc` 18 s for each folder
Status: fixed

**Found by** a separate test of the store's fixes, by a model.

**How it showed.** Five tiny versions took 109 s, and had taken 18 s.

**Cause.** An attempt at [A7b](A7b-deletion-under-way.md) asks the fleet twice for each folder, and each time waited for that node three times.

**Fix.** Once the same nodes have missed two rounds, the others are asked alone, and only for their uses. All are asked again after three times as long as a round took. Twenty versions take 14 s.

**Test.** `test_gc_does_not_wait_at_each_folder_for_a_node_that_is_excused`.

**Cost.** An excused node that returns is heard up to half a minute later.
