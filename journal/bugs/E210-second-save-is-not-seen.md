# E210. A second save beside a model is not seen
Status: open

**How it showed.** Found by a separate test of this release's fixes. Two commands under `run hf://…` each saved a file of one name beside the model, by a rename. Every later program read the first. `run` warned, and exited with 0.

**Cause.** When a command ends, the user's cache gets what it has saved, but nothing there is replaced. The second file stays in the command's own folder, which the warning names.

**Tried, and undone.** A saved file took the place of an older one, if change times showed that the command had removed our link to that one, or if it had another name. That passed with both saves in either order, and across disks.

A separate test, by a model, then lost a user's file with `sed -i.bak`, and with `mv f f.old` before a new `f`. The backup is our link, moved, and leads to the name in the user's cache. To replace that file destroys the backup too.
The link may have been moved anywhere, so we cannot know that none is left. Even where the old bytes keep another name, the backup would silently give the new ones.

| other option | why not |
| --- | --- |
| Show the user's files by hard links, so that a moved one is the file itself | It fails where the cache is on another disk, as on most clusters. A command would also keep a file that another program had since replaced. |
| Replace the file only if a second name shows that our link is gone | [Tried](E402-deleted-file-comes-back.md). A backup on another disk is a new link, which that count misses. |
| Give the command the user's own folder | That needs links to memory in their cache, which [dangle after an eviction](../loading-by-name.md). |

**Tests.** In `python/tests/sources/test_by_name.py`, `test_a_second_save_replaces_the_first` is expected to fail. `test_a_backup_of_the_users_file_keeps_its_bytes` guards the undoing.

**Cost.** None.
