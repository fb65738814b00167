# L7. A second publish of the same files forgets the first folder
Status: fixed

**How it showed.** Someone published a scratch copy and deleted it. The tagged version was dead, though its first folder was
whole.

**Cause.** The record was overwritten, unread.

**Fix.** A publish adds a place to the record. The newest is read first, but any in the store before a hub or a registry. An agent
that finds a chunk missing or changed, for itself or as a lender, tries the others. Publishers of a directory take turns under a
lock on `.chainload`, and those of a bucket write with a condition.

**Test.** `python/tests/sources/test_places.py::test_a_second_publish_does_not_forget_the_first_folder` and
`test_publishers_of_one_version_at_once_keep_each_others_folders`, which fail without the fix. The condition has not been raced
against a real bucket.

**Cost.** The record gains `fallbacks`, which older agents ignore. It keeps 32 places, and warns when it drops one. A bad chunk is
read once from each place. Publishing in a bucket now reads the record too. Two publishes of one version in the same few
milliseconds can still lose a place on different NFS clients, or in a bucket without conditional writes.
