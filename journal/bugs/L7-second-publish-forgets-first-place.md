# L7. A second publish of the same files forgets the first folder
Status: fixed

**How it showed.** Someone published a scratch copy and deleted it. The tagged version was dead, though its first folder was
whole.

**Found by** the first reviews, of fe1f93d.

**Cause.** The record was overwritten, unread.

**Fix.** A publish adds a place to the record. The newest is read first, but any in the store before a hub or a registry. An agent
that finds a chunk missing or changed, for itself or as a lender, tries the others. Publishers of a directory take turns under a
lock on `.chainload`, and those of a bucket write with a condition. Since NFS and some buckets honour neither, each place also has
a note of its own, written first. A publisher ends only once no note has appeared since before its last write of the record, and an
agent that can list the store tries the notes too. L7a is what that leaves.

**Test.** `python/tests/sources/test_places.py::test_a_second_publish_does_not_forget_the_first_folder`, and the races in
`test_racing_publishers.py`, which fail without the fix. NFS has not been run.

**Cost.** The record gains `fallbacks`, and `versions/` gains notes; older builds ignore both. A version keeps 32 places, and `publish`
warns when it drops one. A bad chunk is read once from each place, and then costs a listing. `publish` lists `versions/` twice.

**Review.** Races in an imitated bucket lost a place without conditions, and made publishers fail with them; the notes mend both, and leave L7a. A fleet loads from two places that are each half damaged. A load that waits for another place now names the first one's trouble too. The changes to `test_oci.py` keep the registry as the only place, so they are as strict. A second review traced the notes' races by reading, and ran 12 rounds of 19 publishers on a directory, a third of them killed, over a record by an earlier build: no confirmed place was lost, and that build still lists the store.
