# D41: a sync holds an evicted copy on disk
Status: fixed

The sync of a copy that the previous agent left takes no claim. A load evicted that copy and counted its room as free, while the sync had it open: 40 MiB under a cap of 22.

**Fix.** Each flush is a visit (`OpenFiles::visit`), so the copy stays charged until that flush ends, and no later one begins. A claim was the other option, but an eviction would wait for the whole sync, not for one step.

**Test.** `a_copy_on_disk_that_is_evicted_during_its_sync_keeps_its_room_until_that_ends`.
