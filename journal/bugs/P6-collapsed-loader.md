# P6. A collapsed loader held the chunks that it had begun to read hostage
Status: partly fixed

**How it showed.** The checker's `crawl` failed on seeds 1010 and 5010. It now passes both.
**Found by** the first reviews, of fe1f93d.
**Cause.** Begun reads cannot be stolen, and the loader was seldom proven to have fallen, since its own reads kept its queue full.
**Fix.** The proof of P5 also covers a loader's own link and a lender's. A fallen loader gives up its reads once, stops borrowing,
and loses its permit and its grant. Later:
- With no queue, a node whose reads crawl sends ballast to an idle mate (`member/self_test.rs`).
- A node that is clogged itself stays with a planner that it hears late, so that its reports go on arriving.
- A fetch that has made its own queue proves a fall after 3 s, not 5. One end that knows itself to have fallen clears the other.
- A lender that delivers nothing gets ballast to suit the borrower's link, and 5 s. A planner that lends, and finds its peers late, stands aside.

Of 648 simulated collapses to a 160th, in nine roles, with three sizes of chunk and with and without a queue, 110 held a healthy node up for over 10 s. Now 16 do.
Those are the roles and cases of `collapses.rs`, each in two fleets and six orders of messages. At 58ed6a6, 12 did: the rise is what is left of the cost of [R8a](R8a-slow-lender-drowned-in-ballast.md).
**Still open.** Behind a queue of 4 s, the news itself takes that long, and a collapsed planner is left and followed again: 11 to 16 s, and up to 21 s if it lends a chunk of 4 MiB.
On real links, such a planner held its mate up for 15.5 s while loading, and for 11 s while lending. Behind a queue of a quarter of a second, which loses packets, a holder and a loader have each done so for 11 s.
A loader that fell to 1 Mbit/s after 0.3 s held up one in another rack for 21 s in the outside check, and for 30 s in 1 of a separate review's 183 trials. The other 182 stayed under 10 s.
The healthy one went on fetching from it, though its own rack had never read those chunks. The likely cause, neither proven nor fixed: a head reads only while its upstreams offer little (`Downloader::backlog`), however slow they are.
In the simulator, a lender in a rack of two that collapses in mid-load behind a queue of 1 s takes up to 14 s.
A loader whose chunks of 32 KiB keep coming, behind a queue of 0.5 s, may never be proven to have fallen. Its mate, which fetches from it, is then judged slow too, and took 28 s.
With no queue, a node that is still asked for chunks cannot test itself: 11 to 12 s, and once 52 s beside a first load. Probing a lender after 2 s instead of 3 lost: 24 of the 648.
On real links at a load of 30 to 80, 3 of 176 of the outside check's trials passed 10 s, by 0.7 s at most. The external judge's `collapse` met its 6 s in one run of five: its only mate took 5.5 to 11.2 s.
With [four versions at once](../trunks.md#a-separate-review), 10 of 105 trials passed 10 s, and the worst took 22 s. In one, two versions proved the fall together, and a third 7 s later.
**Test.** `testing/sim/tests/sim/collapses.rs::a_collapsed_loader_is_not_waited_for_by_its_mate`, `..._in_another_rack` and `a_collapsed_lender_is_not_waited_for`,
whose cases fail without the fix. `a_collapsed_loader_or_lender_is_never_waited_for` is expected to fail, as is `crawl.rs::a_fellow_loader_that_is_only_judged_slow_holds_up_nobody`.
**Cost.** The reads that are given up are made again. The protocol gains `Test`. A node whose storage is very slow sends a mate up to 4 MiB of ballast every few seconds.

**Review.** The later fixes were read. Every case that the tests held to 10 s still is, and more are. The self-test can be fooled: see [R1](R1-false-fall.md).

**Tried, and not kept** ([patch](../small-rules.patch), `p6`). A head no longer counts what an upstream offers once a fetch from that is 2 s old. Every open case of `collapses.rs` and `crawl.rs` still failed. It was not run on real links, where alone the wait of 21 s has shown.

**Since then.** A borrower takes back a read that is long overdue, and sends no ballast ([the journal](../receivers.md)). The lender of 4 MiB behind a deep queue passes, and its test is strict. The fellow loader still takes 13 s.

**A collapsed coordinator's rack mate** waited 2.7 s for it to answer a knock for the fleet, although it had already said that its link had fallen. An election in a busy fleet now passes over such a candidate (`talk/election.rs`).
That showed when `a_large_fleet_leaves_a_planner_that_is_late_with_cpu_to_spare` took 8.01 s for its limit of 8. The worst of 48 orders is now 7.87 s, so the test still has little room.
