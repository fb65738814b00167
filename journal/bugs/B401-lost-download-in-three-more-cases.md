# B401. A lost download was not fetched again in three cases
Status: fixed

**Found by** a separate test of the fix of [B150](B150-lost-download-fails-for-good.md), by a model.

**How it showed.** A run by the exact version exited with 65. One that met a 12 s outage of the hub exited with 1. And if the manifest had gone too, every run exited with 66.

**Cause.** Only an `hf://` name gave the commit. The fetch had a short job's 6 s of patience. And only a bad source was mended.

**Fix.** The commit is found among the URLs that stand for the version. The fetch is as patient as the download was. A manifest that has gone is made again from the copy's files.

**The first fix bred a bug,** which a separate test found. It downloaded the commit again, and so forgot what had been excluded: every run fetched those files, and still failed (`test_a_lost_manifest_is_made_again_from_the_files_that_were_chosen`).

**Test.** `test_what_a_purge_has_taken_is_fetched_again_however_it_is_asked_for`.

**Cost.** If files were left out, and both the manifest and a file are lost, nothing says which to fetch. `run` then exits with 66, and gives the `publish` that mends it.
