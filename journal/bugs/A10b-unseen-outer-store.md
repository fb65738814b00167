# A10b. `gc` deletes files that an outer store has, if it cannot see that store
Status: fixed

**Found by** a model, while fixing A10.

**How it showed.** A store lies inside another, and its `gc` has a login or a mount for only the inner one. Files that both have published go.

**Cause.** Nothing in the inner store tells of the outer one.

**Tried.** `gc` now looks above its root, but to take a denial there for doubt would stop every login that is limited to its prefix. `publish` cannot leave a mark beside the files, since it writes only under its own `.chainload/`.

So no fix is possible in `gc`: every answer that its login can get is the same with and without the outer store. A refusal in the outer `publish` would not do either, since the inner store may be made afterwards, as it is in the test.

Taking a denial above for doubt was then built, and taken out again. With the inner store on a mount of its own, nothing is denied, and the tagged file still went. Every name, inode, size and time under that mount was the same before and after the outer `publish` and `tag`.

**Fixed.** `gc` deletes only its store's uploads, and `publish` refuses an inner store's.

**Test.** `files_stay_that_a_store_higher_up_in_the_bucket_has` and `another_stores_upload_is_not_published`.
