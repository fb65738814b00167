# A21. `gc` deleted the last copy of a tagged version whose own folder had been saved over
Status: fixed

**Found by** a separate test of the operators' tools, by a model.

**How it showed.** `prod` was published from `latest/`, which the trainer then overwrote. `gc --delete-files` freed `step1/`, which had the same digest under another name.

**Cause.** Anything at the kept version's path counted as its copy.

**Fix.** It counts only if its last chunk verifies, as for `tag`.

**Test.** `the_last_sound_copy_of_a_tagged_version_stays`.

**Cost.** One chunk is read, once in a run, for each kept file that has the bytes of a going one.
