# A22. `gc` freed nothing in a store that was out of inodes
Status: fixed

**Found by** a separate test of the store's tools, by a model, as a lead.

**How it showed.** It failed with "No space left on device" before its first deletion.

**Cause.** It must first write a sweep. An empty one needs no block, but does need an inode.

**Fix.** A run that retires or frees anything in a directory leaves two empty files in `sweeps/`. A run that can create no file renames those, into its sweep and its end. To delete without a sweep could spoil a `publish`, and a hard link takes an inode on tmpfs.

The first fix kept only one. A separate test of it, by a model, showed that a run which then freed no inode could not end its sweep, which stopped every `publish`.

To retire a version is still a write, which fails with its cause in a store that has no room. So does the first run after an earlier release did the retiring. Neither breaks a promise, and to delete any file mends both.

**Test.** `a_store_that_is_out_of_inodes_is_cleared_each_time` and `a_gc_that_is_out_of_inodes_and_frees_none_holds_up_no_publisher`.

**Cost.** Two empty files.
