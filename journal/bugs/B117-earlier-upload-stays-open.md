# B117. Uploading again leaves open a copy that 0.4.0 made
Status: open

**Found by** a separate test of the fix of [B107](B107-upload-opens-a-private-checkpoint.md).

**How it shows.** 0.4.0 uploaded a checkpoint from a private home, or its source was closed afterwards. Uploading it again makes a private copy. The first stays readable, and so does the manifest. `publish` warns, and names that folder.

**Fixed for this release's uploads.** [A receipt](../receipts.md) has the source's path and readers. If that very source has been closed since, uploading it again closes the copy, and then the manifest, and stores no second one.
The tests are `test_uploading_again_closes_a_copy_that_is_more_open_than_its_source` and `test_uploading_again_leaves_open_what_is_meant_to_be`.

**Why no fix is possible for 0.4.0's.** Take two stores. In one, 0.4.0 uploaded from a private home. In the other it uploaded a public folder, which production loads, and somebody now uploads a private copy of that.
0.4.0 recorded no source, so the stores have the same bytes and modes, and the new command is the same. The first needs the copy closed, and the second needs it open.
The files' recorded times do not tell either: `cp -a` keeps them, and each upload overwrites them.

**Test.** `test_uploading_again_closes_a_copy_that_an_earlier_release_made` is expected to fail.
