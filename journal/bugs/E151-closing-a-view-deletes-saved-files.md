# E151. Closing a view deleted what the command had saved
Status: fixed

**How it showed.** Found by a separate test of 0.4.0. With exit 0 and no warning, it lost weights that were moved in with an old date, a file with the commit's digits in its path, files that could not be renamed to another disk, all that a submitted job had saved, and the name of a downloaded file.

**Cause.** Closing chose what to move by rules about names and dates, ignored errors, and then deleted the rest.

**Fix.** There is no view. The command uses the user's cache at its own path, and [a hook](../loading-by-name.md) leads the client to our copy. Nothing that a command has saved is moved or deleted.

**Test.** `python/tests/sources/test_by_name.py`: `test_what_the_command_saves_stays_where_it_was_saved`, `test_a_file_that_our_copy_lacks_goes_to_the_users_cache_by_itself` and `test_a_job_that_has_only_the_commands_variables_is_as_without_us`.

**Cost.** See that entry.
