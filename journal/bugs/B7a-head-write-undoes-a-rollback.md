# B7a. A write of the head that is under way undoes a rollback by 0.2.0 or by hand
Status: fixed

**Found by** reading the fix of B7, by a model.

**How it showed.** The tag's file is written by hand between a `tag`'s look at it and the landing of its write.

**Cause.** Those writers leave no trace but the head, and a plain write cannot be made to depend on it.

**Tried.** Writing the head before the move closes this, but shows two rivals' tags as B, A, B. A conditional write would help only in some buckets, and 0.2.0 takes no lock in a directory. See [the options](../tag-histories.md).

**Narrowed.** In a bucket, every write of the head now depends on its ETag, at the price of one `HEAD` each. That closes it wherever conditions are honoured: see `test_where_writes_take_a_condition_none_undoes_a_rollback_by_hand`. In a directory, or a bucket that ignores them, our write leaves the same bytes whether or not a person wrote just before it, so nothing can tell.

**Narrowed again.** That was wrong for a directory. There the new head is exchanged for the old one, which is then read, and put back if a person has written it since the last look.
That leaves NFS and other mounts with no `RENAME_EXCHANGE`, buckets that ignore conditions, and a `tag` that is killed between the two exchanges. A plain overwrite destroys the only trace of the rollback, and the head must be written, since 0.2.0 and scripts read the digest there.

**Fix.** Nothing writes that file any more, and a change to it fails `resolve`. See [the design](../one-writer-of-tags.md).

**Test.** `python/tests/sources/test_tag_histories.py::test_no_write_of_a_tag_hides_a_rollback_by_hand`.
