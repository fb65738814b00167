# E503. A model that is saved to the snapshot's path with an ending replaces the original
Status: fixed

**Found by** a separate test of the clients, by a model. No release has it.

**How it showed.** A command under `run hf://…` saved converted weights to `snapshot_download(…) + "-int8"`. Every later load by name, with or without `run`, took them for that commit's.

**Cause.** When the command ended, each entry of our `snapshots` folder went to the user's snapshot of the commit, whatever its own name.

**Fix.** It goes to the entry of its own name, where it would be without `run`. Later commands under `run` [do not see it](E508-next-command-lacks-a-sibling.md).

**Test.** `test_what_is_saved_beside_the_snapshot_is_no_part_of_it`.
