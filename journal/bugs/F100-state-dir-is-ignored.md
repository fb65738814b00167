# F100. `--state-dir` is ignored
Status: fixed

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** The folder ended in `/state`, and an agent had once run without the flag. The pins stayed in the default folder, and a new root image lost them.

**Cause.** `state_places` guessed the folder at each start.

**Fix.** The flag is taken literally. The default folder only keeps a spare: see [one state](../one-state-folder.md#one-state-with-whole-spares).

**Test.** `the_list_lies_in_the_given_folder_whatever_its_name_and_whatever_lies_elsewhere`.
