# F406. A returning node lets an old eviction end a later move of a declared tag
Status: fixed

**Found by** a separate test by a model. The fix that keeps a followed tag in its place bred it.

**How it showed.** A stopped node missed the eviction of a prefetched version, and then a declared tag's move to it. On its return it deleted the version, and did not stage it.

**Cause and fix.** The first of a version's rollouts was taken for its latest. It is now the one with the highest number.

**Test.** `a_missed_eviction_is_overtaken_by_a_later_move_of_a_declared_tag`.
