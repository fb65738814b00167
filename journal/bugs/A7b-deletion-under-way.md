# A7b. A deletion that is under way cannot be called back
Status: fixed

**Found by** a model, while fixing A7.

**How it showed.** A deletion is held up between `gc`'s last look and the store. A file that is saved at that path meanwhile goes: one in a directory, or up to 16 in a bucket. A load or a pin that begins then, or within the last survey's half second, does not keep its version either.

**Cause.** A look and a deletion are two steps, and neither a trainer nor an agent writes anything that `gc` could wait for.

**Tried.** POSIX has no conditional unlink, and `object_store` no conditional delete. To rename the file aside first would copy it on a bucket's mount, and a kill would leave a new file under the wrong name; that was not built. The window was narrowed instead.

**Narrowed.** Both were then built. On S3 the `DELETE` has `If-Match`. In a directory the file is renamed aside, looked at there, and deleted or put back; the next run puts back what a killed one left. See `test_where_deletions_take_a_condition_none_takes_a_file_that_was_just_saved` and `a_file_that_is_not_the_one_meant_stays_even_if_the_deletion_is_killed`.
That leaves FUSE mounts, which may copy on a rename, and buckets that ignore the condition. It was not built for GCS and Azure.

**Narrowed again.** A rename can be undone, so in a directory the last look now comes after it. Once a version's first file is aside, `gc` asks the fleet, and puts the file back if the version has been used. So a load or a pin that began while the version was whole keeps it, however long `gc` was paused, unless `gc` is killed just then.
Elsewhere the fleet is now asked just before a version's first deletion, where the answer could be half a second old.

No more is possible in a bucket or on its mount. Agents write nothing there, and serve a cached version without reading it, so a request that has been sent meets the same bucket with and without a load. To copy the file first and write it back would lose its ACL and its key, and so trade a loss for a leak.

**Fixed.** `gc` no longer deletes files that were published in place, and an upload's folder is never reused. A use that begins after the last question to the fleet does not keep a version. See [gc-own-files](../gc-own-files.md).

**Test.** `a_deletion_under_way_spares_a_file_that_is_saved_meanwhile`.
