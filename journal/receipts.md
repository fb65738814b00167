# An upload is proven by a receipt

**The problem.** `gc` took a folder for an upload by its name, unless the record said that it was published in place. 0.4.0 never says so, and people's own files were deleted ([A200](bugs/A200-own-files-in-an-earlier-upload.md)).
Nor did anything say where an upload came from, so it could not follow a source that was closed ([B117](bugs/B117-earlier-upload-stays-open.md)).

The options were weighed on paper, and only the last was built.

| option | why |
| --- | --- |
| Delete only the files that every version ever published from the folder agrees on | It would still delete 0.4.0's uploads. But if an upload was killed, and somebody added to it and published it, the only record has their files. |
| Go by the files' dates | A slow upload's last file is as late as an added one, and a copy of the store changes them all. |
| A field in each place of the record | A note's name is a hash of its place, so 0.4.0 would take ours for places that the record lacks. It would also drop the field, and a second name would have to look for the first. |
| **A file, `attributes/DIGEST.upload-HASH`, which the uploader writes before the record** | Chosen. Records and notes are as in 0.4.0 again. It holds for every name of those very files, and for no other files in that folder. |

It replaces the field `in_place`, the search of other names' records, and the test of the folder's name against this process's number.

**What it costs.** One write for each upload, and about 135 bytes that stay after the version is freed, so that a backup of its files can be restored.
An upload of 0.4.0 or earlier has none. It still needs `--delete-files` to be freed, and is then listed like a checkpoint that was published in place. It is not reused by a repeated upload, since it may be somebody's to delete.

**When a copy follows its source.** Only if the path is the same, and the source's readers differ from those in the receipt. With the path alone, a nightly upload from a private home would close a copy that its owner had opened by hand for the agents.

**Wrong guess.** A receipt first named one source, and an upload that reused the copy overwrote it. A separate test then closed a public, tagged upload by closing somebody's own copy of its files.
It now lists every source, and the copy follows only the last of them to change. The operator's word counts as a source that never does. The test is `test_a_copy_of_two_sources_is_closed_only_with_both`.
The next test found that uploads which overlapped dropped each other's sources, in 12 trials of 15. The receipt is now changed only in a publisher's turn (`test_uploads_that_overlap_all_count_as_sources`). Where a mount has no locks, one can still be dropped.
