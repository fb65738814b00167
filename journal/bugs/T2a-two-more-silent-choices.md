# T2a. `publish` chose between a bucket's file and folder of one name, and left out `.chainload`, in silence
Status: fixed

**How it showed.** With both `m` and `m/w` in a bucket, `publish m` took the folder. A checkpoint's own `.chainload` folder was dropped without a word from
a directory, an upload or a bucket, and taken from a hub or a registry.

**Cause.** The file was looked for only if the listing was empty. And `.chainload` had rules of its own, apart from `.git` and `.cache`.

**Fix.** The name is refused. `.chainload` is left out by the same rule as those, everywhere, and reported like them.

**Test.** In `python/tests/sources/test_taking.py`, `test_a_name_that_is_both_a_file_and_a_folder_in_a_bucket_is_refused` and
`test_publish_says_that_it_leaves_out_a_folder_with_our_own_name`, which fail without the fix.

**Cost.** Two more requests to publish a bucket's folder.

**Review.** A separate review tried 12 more buckets. A clash was refused with a trailing slash, nested, or inside the folder. An empty object beside a folder of its name counts as its marker.
`.chainload` was reported as a file and as a deep folder, and `.chainload2` was taken.
