# F122. A local `evict` of a declared model is undone
Status: fixed

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** It was back in 5 s.

**Cause.** It was taken for displaced by a reader.

**Fix.** An eviction ends the version's earlier rollouts on that node, declared or not, and through a restart.

**Test.** `a_declared_model_is_tried_again_once_the_store_is_whole_and_stays_evicted_once_it_is`.
