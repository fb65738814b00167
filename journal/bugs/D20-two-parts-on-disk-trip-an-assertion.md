# D20. Two parts that load to disk at once trip a debug assertion
Status: fixed

**Found by** the cache's property test `need_histories`.

**How it showed.** A debug build panicked with "is used on a thread that must not hang". Release builds were not affected.

**Cause.** `Folders::add_part` compared two folders' names through `Path`, which the assertion takes for a use of the disk. It made no system call.

**Fix.** It compares their shown paths. The assertion is unchanged.

**Test.** `two_parts_are_prefetched_to_disk_at_once_and_each_is_staged_by_its_own_sync` in `crates/cache/src/tests/needs.rs`.

**Cost.** Two paths are built for each comparison. Not measured.
