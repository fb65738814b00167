# A4. A version that was leased, pinned or tagged while `gc` hashed was freed
Status: fixed

**Found by** a separate test of the store's tools, by a model.

**How it showed.** 0.2.0's `tag` exited with 0 during the hashing, and its version's files went.

**Cause.** `gc` did not look again after hashing. A first fix looked once more, but not during the deletions or after a pause.

**Fix.** Each change rests on a [recent survey](../gc-surveys.md). The sweep is posted only after the hashing, so publishers are not held up by that.

**Test.** `a_load_or_a_write_that_begins_during_the_hashing_loses_nothing` and `a_gc_that_is_paused_while_it_frees_heeds_what_came_meanwhile`.

**Cost.** Surveys take up to about a third of the time of deleting.
