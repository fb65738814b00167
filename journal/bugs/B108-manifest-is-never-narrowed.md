# B108. A manifest stays more open than its files
Status: fixed

**Found by** a review of 0.4.0, by a model.

**How it showed.** An earlier release wrote the manifest of a private model for all to read, or the files were closed afterwards. Publishing again left it so.

**Cause.** An entry kept all its readers, since they might load the version from another place.

**Fix.** `publish` looks at every place of that version. If none is as open as the manifest, it closes that, the records, the notes and the attributes, to the readers of those places. A place that it cannot judge keeps them as they are.

**The fix bred a bug,** which a separate test found: somebody's private copy, under another name, closed a manifest that `--manifests-guarded` had opened to the agents. Now only publishing a place again narrows, and the flag leaves `attributes/DIGEST.guarded`, which prevents it. A second such publish still closed what 0.4.0 had opened, so a version with another name is never narrowed. The test is `test_what_the_operator_has_opened_stays_open`.

**Test.** `python/tests/sources/test_private_uploads.py::test_publishing_again_closes_what_is_more_open_than_any_place`.

**Cost.** A private model that 0.4.0 published with `--manifests-guarded` needs the flag when it is next published. A manifest stays open until its version is published again, and for as long as that has two names, as in 0.4.0.
