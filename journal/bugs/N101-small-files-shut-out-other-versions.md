# N101. Under a cap on storage, one version's small files shut out all others
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** An agent with a cap of 10 MB/s loaded 1 GB of weights beside 40 small files. A model of 3 MB got nothing in 70 s.

**Cause.** The coordinator counted what had been read as chunks times the version's mean chunk. Small files are read first, so 40 of them were booked as 145 MB of debt to the cap, and no version has its first turn while there is debt.

**Fix.** Under a cap, each node reports the bytes that it got from storage, and its leader passes the sum on. We also considered counting by the coordinator's own manifest, which it need not have, and granting a turn in spite of debt, which would let many small versions pass the cap.

We first put the count in every report, which is simpler. Its one to three bytes [reordered every simulated run](../orders.md), and three tests then met bugs that their own orders had missed:
`tenth` 5004847 read a chunk twice in order 12, after a false proof of silence; a late rack had its weights after 54.6 s against 51, in 2 rounds of 4; and N11's case did not end in 400 s.
Those faults are in the product with either encoding. A fleet with no cap now sends just what it did.

**Test.** `many_versions::small_files_count_against_the_cap_at_their_own_size`, in the simulator. Its first two drafts passed without the fix: their cap was above what storage gave one node, so it never bound.

**Cost.** There is a new message, so the protocol is now 13.
