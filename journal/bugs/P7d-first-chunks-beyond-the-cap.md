# P7d. Each reader's first chunk of a version is beyond `--max-storage-rate`
Status: partly fixed

**How it showed.** Twelve nodes loaded three versions of 32 MB in turn, and read 6.5 MB/s for 15 s under a cap of 2 MB/s.
**Found by.** A separate review of the fleet, on real processes.
**Cause.** A reader pays for a chunk after it has begun it, and its debt ends with the load. So 32 readers begin with 128 MiB.
**Fix.** None. An attempt allowed only as many readers as have their first chunks within a second of the cap, and at least one. The same loads read 2.4 MB/s.
It was undone after the review below, since a load that stalls is worse than a cap that is passed.
To pay first, or to keep the debt, would leave a load under a low cap with no chunk for minutes, against promise 4.
**Test.** `crates/cli/tests/cluster/caps.rs::the_cap_on_storage_holds_for_first_chunks`, which is expected to fail.
`a_cap_on_storage_leaves_no_load_to_one_slow_reader` fails with the attempt.
**Cost.** None.
**Review,** by a separate review, of the attempt. On real processes, the first reproduction read 2.8 MB/s under a cap of 2, as did six versions at once. The review found two regressions from having one reader: a node with slow storage can keep the permit (68 s for all, where it was 11), and a load of a changed file beside 35 idle nodes failed after 103 s, where it was 13.

**Tried, and not kept** ([patch](../small-rules.patch), `p7d`). Each reader pays for its first chunk beforehand, for 20 s at most. Twelve simulated nodes that load 32 MB under a cap of 2 MB/s then took 37 s, where the cap asks for 16 and they now take 6.
Under 200 kB/s, 16 of 24 orders went a minute without a chunk, and the rest still passed the cap.

**Also beyond the cap** is what denied loads [borrow with no grant](N8f-borrowers-pass-the-cap.md): a fifth of it between them, a fortieth each, or a chunk every 40 s each, whichever is most.

## Partly fixed

[The schedule](../schedule.md) keeps the debt for all versions, and no new one begins until it is paid, for two minutes at most. The test above passes.
Loads that begin together still run ahead by a chunk for each reader: eight versions of 20 MB under a cap of 4 MB/s read 50 MB in their first 5 s, and ended in 33 s for 40.
`the_cap_on_storage_holds_for_each_readers_first_chunk` is expected to fail.

## Fixed for grants

Every grant is paid for beforehand, from [one bucket](../one-bucket.md). `the_cap_on_storage_holds_for_each_readers_first_chunk` passes.
What denied loads borrow is still unpaid: sixteen of them end in 61 s, where the cap asks for 200. `many_denied_parts_keep_to_the_cap` is expected to fail.

## Fixed, unless the cap is under a chunk in 40 s for each load

The bucket now hears of all that is read, with a grant or without, and [fills slowly](../slots.md#what-is-drawn) while that is ahead of the cap.
`what_denied_parts_borrow_without_a_grant_comes_out_of_the_cap` shows that, and the schedule's tests show that little piles up in an outage.

What is left is the conflict of [P400](P400-chunk-over-a-minute-of-the-cap.md), seen from its other side: the sixteen loads above need 33 kB/s for a chunk a minute each, under a cap of 20. A load that is denied, or has starved for four minutes, then reads all the same.
Grants that were paid for in an outage's first 5 s are still read at once, and later ones make up for them.
