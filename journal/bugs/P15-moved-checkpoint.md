# P15. Moving a checkpoint as documented fails loads
Status: fixed

**How it showed.** A load under way, and any that joined it, failed when the old folder was deleted.

**Found by** the first reviews, of fe1f93d.

**Cause.** A transfer looked up the folder once.

**Fix.** Before storage is blamed for a chunk, the record is read again and its other places are tried (`Store::read_elsewhere`,
as for L7). The transfer then stays with the place that worked.

**Test.** `python/tests/sources/test_places.py::test_a_load_follows_a_checkpoint_that_is_moved_under_it`, which fails without the
fix.

**Cost.** One more small read for each chunk that fails.

**Review.** The first reproduction was rerun, and the fix was otherwise only read. See also L7 and L2a.
