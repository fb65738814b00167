# B401. A lost download was not fetched again in three cases
Status: fixed

**Found by** a separate test of the fix of [B150](B150-lost-download-fails-for-good.md), by a model.

**How it showed.** A run by the exact version exited with 65. One that met a 12 s outage of the hub exited with 1. And if the manifest had gone too, every run exited with 66.

**Cause.** Only an `hf://` name gave the commit. The fetch had a short job's 6 s of patience. And only a bad source was mended.

**Fix.** The commit is found among the URLs that stand for the version. The fetch is as patient as the download was. A name whose manifest has gone is published again from its commit.

**Test.** `test_what_a_purge_has_taken_is_fetched_again_however_it_is_asked_for`.

**Cost.** A lost manifest costs a whole download. It is mended only for a run by name.
