# H39d. A compile cache is not copied to a folder that is named by a descriptor
Status: fixed

**Found by.** A reading of the fix of [H39a](H39a-fuse-server-holds-the-exec.md), by a model.

**How it showed.** With `--compile-cache CACHE=/dev/fd/7/x`, `run` warned that there was no such directory, and started without the cache. 55530738 copied it.

**Cause.** That fix bred it: the copier closed all of the caller's descriptors.

**Fix.** It keeps those of folders. It learns their type from the kernel alone, so a mount that hangs cannot make it keep a pipe.

**Test.** `test_a_cache_is_copied_to_a_folder_that_is_named_by_a_descriptor`.

**Cost.** A copier that hangs keeps those folders open, with any `flock` on them.
