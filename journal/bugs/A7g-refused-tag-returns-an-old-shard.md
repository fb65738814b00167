# A7g. A refused `tag` put an old shard into a new checkpoint
Status: fixed

**Found by** a separate test of the operators' tools, by a model.

**How it showed.** As [A7d](A7d-old-shard-returns-to-a-new-checkpoint.md), but by a `tag` of the old version, which was then refused.

**Cause.** The fix of [A7e](A7e-ended-gc-strands-a-file.md) put files back before anything had looked at their folder.

**Fix.** A file returns only if the version's other files in that folder still have their last chunks. A version of one file has no others, so it returns, and is then whole and restored.

**Test.** `test_a_refused_tag_puts_no_old_file_into_a_new_checkpoint`.

**Cost.** One chunk of each file is read, if one is aside.
