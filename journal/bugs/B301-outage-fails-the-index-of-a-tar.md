# B301. An outage of 15 s fails the publishing of an OCI tar
Status: fixed

**Found by** a separate test by a model, at the limits. 0.4.0 has it too.

**How it showed.** `publish` exited with 1 if the errors came while it read the archive's headers.

**Cause.** Those reads had the patience of a small job, 6 s.

**Fix.** They have that of their layer's size.

**Test.** `test_an_outage_while_an_archive_is_indexed_is_waited_out`.
