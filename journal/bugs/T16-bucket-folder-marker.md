# T16. A bucket's folder marker is published as a file
Status: fixed

**How it showed.** An empty folder was published as a model of one empty file, and an empty subfolder changed the version.

**Found by** the first reviews, of fe1f93d.

**Cause.** The listing loses the marker's last slash, and a marker was dropped only if something lay under it.

**Fix.** Each other empty object is looked up by its listed name. A marker is not found so, and is dropped.

**Test.** `python/tests/sources/test_odd_stores.py::test_a_folders_marker_is_no_file_and_an_empty_file_is_no_marker`, which fails
without the fix.

**Cost.** Two more requests for each empty file. A folder with such a marker now gives the version that its files give anywhere
else.

**Review.** The first reproduction was rerun, and the fix was otherwise only read. Nothing was found.
A second review tried ten odd buckets, with markers that have bytes or share a name with a file. Markers held; a file and a folder of one name gave T2a.
