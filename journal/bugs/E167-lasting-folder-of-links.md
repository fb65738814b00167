# E167. The hook's first folder of links hid, kept and lost the wrong things
Status: fixed

**How it showed.** Found by a separate test of this release's fixes. A file saved beside the model was missing for the next job and without `run`, and went with `~/.cache/chainload`. An edited `config.json` was served for good. One task's end, or the deletion of the downloads, emptied a running command's folder. The hook also missed calls with retired arguments, a sandbox and a read-only home, and could give the user's `main` a snapshot with no weights.

**Cause.** The folder was shared by all commands, lay among the downloads, and was never settled.

**Fix.** Each command has its own, beside the downloads. At its end the user's cache gets what was saved. Only a single file's download makes a branch.

**Test.** `python/tests/sources/test_by_name.py`: `test_what_is_saved_beside_our_copy_is_in_the_users_cache_and_nothing_else_is_left`, `test_a_command_keeps_its_folder_whatever_else_ends` and `test_old_arguments_a_sandbox_and_a_read_only_home_get_our_copy`.

**Cost.** See [the design](../loading-by-name.md).
