# A13. `gc` deleted a folder that its dry run had not named
Status: fixed

**Found by** a separate test of the manual, by a model.

**How it showed.** A version had an archive and a working copy, and the table showed one.

**Cause.** It printed only the first place.

**Fix.** It prints them all.

**Test.** `a_dry_run_names_every_folder_that_would_go`.

**Cost.** None.
