# P7d. Each reader's first chunk of a version is beyond `--max-storage-rate`
Status: partly fixed

**How it showed.** Twelve nodes loaded three versions of 32 MB in turn, and read 6.5 MB/s for 15 s under a cap of 2 MB/s.
**Found by.** A tester of the fleet, on real processes.
**Cause.** A reader pays for a chunk after it has begun it, and its debt ends with the load. So 32 readers began with 128 MiB.
**Fix.** There are only as many readers as have their first chunks within a second of the cap, and at least one (`crates/relay/src/session/budget.rs`). The same loads read 2.4 MB/s.
What is left is one chunk for each version, and one whenever a permit moves to a new reader: six nodes that started together read two chunks ahead of the cap.
To pay first, or to keep the debt, would leave a load under a low cap with no chunk for minutes, against promise 4.
**Test.** `crates/cli/tests/cluster/caps.rs::the_cap_on_storage_holds_for_a_version_with_a_chunk_for_each_reader` fails without the fix.
`the_cap_on_storage_holds_for_first_chunks` is expected to fail.
**Cost.** A cap under 128 MiB/s means fewer readers. If storage gives each of them less than a chunk a second, the cap is not reached.
**Review,** by a tester. On real processes, the first reproduction read 2.8 MB/s under a cap of 2, as did six versions at once, so the fix is partial, as it says. The review found two regressions from having one reader: a node with slow storage can keep the permit (68 s for all, where it was 11), and a load of a changed file beside 35 idle nodes failed after 103 s, where it was 13.
