# A7. A paused `gc` deleted a new checkpoint in the same folder
Status: fixed

**Found by** a separate test of the store's tools, by a model.

**How it showed.** About 1,185 of 1,200 new files went.

**Cause.** The files were compared with their stamps only before the first deletion.

**Fix.** Each is compared just before its own, and before any repeat of that. The first change ends the folder. [A7b](A7b-deletion-under-way.md) remains.

**Test.** `a_pause_amid_the_deletions_spares_every_new_file_whose_turn_had_not_come`.

**Cost.** In a directory, files go one at a time.
