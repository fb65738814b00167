# A12b. A deletion that is half an hour late still undoes a `publish`
Status: fixed

**Found by** a separate test of the known issues, by a model, from the documents.

**How it showed.** The version is published again once the sweep seems an hour old, and the deletion then lands. Clocks that differ so much, or NFS's cached listings, may hide a sweep too; those were not run.

**Cause.** A killed `gc` must not hold publishers up for good, and looks just like one whose request is still on its way.

**Tried.** It takes a conditional delete, which `object_store` lacks. Since `gc` now keeps surveying, a wrong clock alone matters only for a `publish` within moments of the deletion.

Conditional deletes have since been built for [A7b](A7b-deletion-under-way.md), and do not help. `publish` may not touch a checkpoint's files, so the file that it needs is the very one that the late request names, with the same ETag. Any wait that ends can be outlasted, and one that does not end breaks the promise that a killed `gc` holds publishers up for only an hour.

**Narrowed.** In a directory that is not on FUSE, `gc` now checks its sweep's age after it has renamed a file aside, and puts the file back if the sweep has lapsed. So no pause loses a file there. In a bucket the argument above stands.

**Fix.** `gc` deletes no path that a version needs and a publisher uses again. The record and the manifest stay, and a mark that names one retirement frees the version.
An upload's folder is not published again while a sweep that nobody ended names it. See [the decision](../gc-own-files.md).

**Tests.** `a_request_that_is_an_hour_late_undoes_no_publish`, `an_upload_that_a_late_request_may_delete_is_not_published_again` and `test_a_mark_that_is_hours_late_undoes_no_publish`.
