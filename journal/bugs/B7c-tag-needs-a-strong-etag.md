# B7c. A tag cannot move in a bucket whose ETags are weak or absent
Status: fixed

**Found by** a separate test of the store's fixes, by a model.

**How it showed.** Behind a proxy that weakens ETags, a second `tag` had not ended after 20 s. With none, it exited with 1.

**Cause.** The narrowing of B7a made each write of the head depend on its ETag. Records had the same fault before.

**Fix.** Such an ETag gives no condition, for a write or a deletion. The bucket then counts as one that ignores conditions.

**Test.** `test_a_version_lives_its_whole_life`.
