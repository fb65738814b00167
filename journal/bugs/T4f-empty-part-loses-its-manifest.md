# T4f. A staged part of only empty files needs storage after a restart
Status: fixed

**Found by** an outside checker of the promises.

**How it showed.** `prefetch --only=empty.txt --tier disk` exited with 0. After a power cut, `run` of that part waited for storage to give it the manifest. A restart of the agent is enough.

**Cause.** A copy with no chunks is removed, and its manifest with it. Only a rollout held that off, and a new agent tidies its disk before it knows of any.
The fix of [D6b](D6b-rollout-waits-for-its-own-part.md) had only made such a part count as staged.

**Fix.** The prefetch leaves an empty file, `empty-part`, in the copy's folder before that is synced. Such a copy stays until it is evicted, like any other.

**Test.** `a_staged_part_of_only_empty_files_needs_no_storage_after_a_restart`, which fails without the fix, and `a_part_of_no_bytes_keeps_its_manifest_on_disk_until_the_room_is_needed`.

**Cost.** The room of one manifest.
