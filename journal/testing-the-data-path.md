# Testing the data path of 0.4.0

Someone who wrote none of it ran real agents in network namespaces, with every byte checked, while other work kept the load of the 32 cores at 35 to 125.
A case ran once unless it says otherwise.

## Several links

Two faults broke promises, and both are fixed. `python/tests/test_links.py` has a test of each, which failed before.

| the fault | what happened | the cause | the fix |
| --- | --- | --- | --- |
| None. Two sites, 60 or 80 ms apart, use the same addresses for their cards. | After the first call, each site found the other "not answering", and read its own copy. Three of three; never at 20 ms, or with other addresses. | A call tries the peer's cards after 50 ms. A local agent's kernel answered first, its handshake failed, and each redial went the same way. | A call by another card wins only once its handshake is done. |
| The cards' switch drops packets over 1,500 bytes. The node's own address works. | 240 MB were not loaded within 120 s, in three runs of three, and part was read from storage again. With no cards named it took 15 s. | A handshake gets through, so each link was opened again, and took all chunks. With no speed known, none was ever stuck. | Until a link has delivered, it gets one new chunk at a time, and is held to the last speed that was known. The load took 16 s, with no read of storage. |

The second fix costs no time on sound cards: 4.9 to 5.8 s, against 5.0 to 5.7, in six runs of each side by side. It gave up a sound link four times in those, against once.

These passed: cards that flap, lose a tenth or a fifth of their packets, corrupt them (encrypted or not), are deleted, or are all cut at once; a cut of the node's own card;
a firewall that lets no call in; a node with no cards between two that have them; a restart with other addresses; `--max-send-rate`; and prefetches to disk and to a node that serves.

With the fixes, four links took 5.93 and 5.90 s, a cut card 6.44 and 6.57, and a cut of the node's own card 7.86 and 8.42: as [before](several-links.md), or a little worse for the last.
Sixteen versions at once over eight cards take 6.6 to 11.8 s, for a floor of 4, and sound links are given up some 40 times. Starting each version at another link gained nothing: 6.9 to 12.1 s.

## Our own queue at a lender was taken for overdue

From 5e3e681f until [R8b](bugs/R8b-other-versions-make-a-lender-look-overdue.md) was fixed, this broke promises 5 and 76 with no fault. A loader with a link of 60 MB/s asks an HTTP store for 320 MB, in chunks of 4 MiB. Its one mate is idle, and has a steady, slower link.

| versions at once | the mate's MB/s | chunks read twice, of 80: before | since | with the attempt below |
| --: | --: | --: | --: | --: |
| 1 | 4 | 0 | 0 | |
| 8 | 8 | 0 | 2 | 0 |
| 8 | 4 | 0 | 6 | 1 and 2 |
| 4 | 2 | 0 | 4 | 2 |

Each version borrows a chunk from the mate. Together they take over 5 s, and `Head::recall_overdue` knows only its own version's queue. The loads end up to 6 s sooner for it.

**Tried, and not kept:** multiplying the wait by this version's share of the node's bytes in flight. That share grows as the others end, and the whole wait then counts.

With R8b's fix, four runs of the last three shapes read nothing twice, and ended in about 5.5 s, against 10 to 15 before either change.

## RDMA

Nothing was found, in nine cases on three emulated guests. One ran 42 loads of five versions through tiers with room for two, with parts, cancelled loads, pauses and late READs, and no tier passed its cap.
The others: an eviction after a cancelled load with READs in flight; a card that goes down at either end; `rdma link delete` at either end, during which the load simply went on;
an early reader and a part across a restart; and a holder whose pages change, or whose files are cut, in mid-load. Two of them also had `--interfaces`.

## Storage and the choice of chunks

Six nodes in three racks were judged by an HTTP store's own log. Runs of neighbouring chunks and the one schedule were tried only on drafts of that work.

- No rack read a chunk twice with parts, early starts, cancelled loads, late askers or four versions. With 10,000 and 40,000 chunks, six were read twice, in two runs in which the overloaded store had been silent for 5 s.
- Runs that were cut, stalled or wrong in the middle gave the right bytes, from files and from packs. A file that stayed wrong gave 65.
- A version whose files hang, crawl or give 503 held up no other for more than 12 s, even with one reader.
- Eight versions at once under `--max-storage-rate 4MB` read 50 MB in their first 5 s, and ended in 33 to 36 s for 40. That is [P7d](bugs/P7d-first-chunks-beyond-the-cap.md).

Volumes, IPv6 cards and real cards were not tried. Ready pages were not built.

## Checks that changed

| check | what had changed | verdict |
| --- | --- | --- |
| The simulator's promise 5 (`check_overdue`) | A lent read of 5 s and twenty times its nominal time is a failure. | **Looser than the promise.** It counts queues of our own, and then excuses the rest of the run. So it could not have seen R8b. |
| R1's seed, `Tenth` 22003935 | It must pass in one order. | **No fix.** It passes in 400 orders, but without `check_overdue` three of them still read twice after "all but stopped". |
| P6's lender | It must pass in 32 rounds, where up to 400 were searched for a failure. | As strict. It passed 400, also without `check_overdue`. |
| N1, N18, P6f, and P5's dead mates | Expected failures now must pass. | Stricter: the same limits and rounds. Read, not run. |
| The tests of `member/probe.rs`, and `late_lenders_are_probed` | Deleted. | Their subject is gone, with its message. Nothing now checks that the hostile scene `LATE` reaches a recall. |
| `a_parcel_is_kept_as_it_came_…` | A parcel may go unkept only if its records do not fit. | Stricter. |
| The two tests of `picker.rs` | They ask for a batch. | As strict, and one checks three chunks for one. |

These were read, and not run, in a late draft of the one schedule.

| check | what had changed | verdict |
| --- | --- | --- |
| P7d, P7e and P7f | Expected failures now must pass, and a new one keeps P7d open. | Stricter: the same limits. |
| The three tests of `index/scheduler.rs` | Deleted with it. `crates/schedule/tests` has its own. | As strict for the budget and for adapters. Exact shares by popularity, and a reader for every version at all times, are no longer the design: ending times and turns are tested instead. |
