# A20. A rollback to 55530738 hides every part in memory, so its `gc` frees a version that is being served
Status: open

**Found by** a separate test of upgrades and operators' tools, by a model.

**How it showed.** A server held a part, and its agent went back. `ls` was empty, and `gc --delete-files` deleted the checkpoint. The server's own files stayed.

**Cause.** A copy that has only parts names its record `record-of-parts`, which hides it from 0.2.0. 55530738 reads only `record`.

**Fix.** None. We looked for a record that 55530738 accepts and 0.2.0 does not, but by their code both find, decode and check a record alike. One in a part's own folder fails the check of its home.
So to name it `record` again would only move the loss to a rollback to 0.2.0. The changelog gives the step to take first.

**Test.** `a_part_has_its_record_where_55530738_looks`, which is expected to fail.

**Cost.** None.
