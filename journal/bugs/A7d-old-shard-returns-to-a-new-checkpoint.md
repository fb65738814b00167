# A7d. `gc` puts an old shard into a new checkpoint
Status: fixed

**Found by** a separate test of the store's fixes, by a model.

**How it showed.** `gc` was killed with a file renamed aside. The trainer ran `rm *`, which spares such a name, and saved other files. The next run renamed the old one back among them.

**Cause.** The narrowing of A7b put back whatever it found aside.

**Fix.** The name has a hash of the stamp of the file that was meant. The next run deletes that file, and puts back only another.

**Test.** `a_file_that_is_not_the_one_meant_stays_even_if_the_deletion_is_killed`.
