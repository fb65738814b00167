# D222. A load that cannot fit fails an earlier one that does
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** The tmpfs was smaller than the tier's cap. Two loads shared it until both ran out, and the first failed in 9 of 13 tries.

**Cause.** `make_real_room` let a load write though it had found no room for it.

**Tried, and undone.** A load that found room was marked, and one that found none queued while a marked load was writing.
But the sums counted chunks in flight twice. So on a tmpfs as large as the cap, a version that fitted exited with 75, or waited behind a hung store, in 4 of 7 runs.
And the mark was on the copy, so a reader inherited what a prefetch had earned, and still failed the earlier load in 3 of 8 runs.

**Fix.** The question is asked before a load has its reservation, so nothing needs a mark (`cache/src/admission/real_room.rs`). If the rough sum lacks room, the unfinished copies' files are measured.
A load that then lacks room queues while another is loading, and a reader takes it from a prefetch. One that is larger than the file system, beside what stays, fails before it writes.

A first draft waited only for loads. The later one then failed the moment that the earlier had its lease. So it also waits for leases. With `--no-wait` it is refused for them only if the ledger's own sums pass the file system's size, since pages that come back late must not give 75.
A separate test of the fix found [D405](D405-reader-preempts-in-vain.md), and that other programs' files still failed a load that could have queued (`test_a_load_queues_for_a_lease_beside_another_programs_files`), as did its own idle half (`test_a_half_cached_version_that_lacks_real_room_gives_75_too`).

**Test.** `test_a_load_that_lacks_real_room_queues_behind_one_that_has_it` was the expected failure, and `test_a_load_that_is_too_large_for_the_file_system_takes_no_page` is new. The first case ran 12 times with no failure.

**Cost.** A `statvfs` for each admission. Another program's files can still fail a load that has begun, or that has `--no-wait`.
