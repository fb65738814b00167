# A113. A freed version could be restored without its files
Status: fixed

**Found by** a separate test of the fixes of [A100](A100-upload-that-a-kept-version-needs.md) and [A102](A102-closed-version.md), before their release.

**How it showed.** `tag --allow-incomplete`, by a role that may not read uploads, revived one that had long been deleted. A freed name was revived while `gc` deleted its files with a second name. And `gc` forgot an upload whose manifest it was denied.

**Cause.** A file in doubt counted as sound, sweeps were checked for the files only before the confirmation, and a denied manifest counted as one with no files.

**Fix.** To undo a freeing, every file must be seen, and no sweep may name one before or after the confirmation. A denied manifest fails the run, or holds back the list. A denied mark is looked for in a listing.

**Test.** `a_freed_version_is_not_restored_if_its_files_are_denied_or_go_with_another_name`, `a_denied_manifest_makes_no_run_forget_an_upload`.

**Cost.** None.
