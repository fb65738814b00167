# A14. `gc` stripped a folder that had been reused
Status: fixed

**Found by** a separate test of the store's tools, by a model.

**How it showed.** A new adapter was saved and published over an old one, and the weights beside it went.

**Cause.** Only the files that might be deleted were checked.

**Fix.** All of the version's own files in that folder are.

**Test.** `a_folder_is_not_stripped_if_a_file_that_another_version_has_is_the_one_that_changed`.

**Cost.** Shared files are hashed too.
