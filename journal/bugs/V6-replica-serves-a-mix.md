# V6. The pods of one replica can get two versions of a tag
Status: open

**Found by.** A separate test of volumes, by a model.

**How it showed.** A tag moved between two pods' starts.

**Cause.** Each pod resolves it, and the plug-in does not know which pods form a replica.

**Fix.** None was tried.

**Test.** `the_pods_of_a_replica_agree_on_a_tag_that_moves_as_they_start`, which is expected to fail.

**Cost.** None.
