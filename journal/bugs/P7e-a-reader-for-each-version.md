# P7e. Every version has a reader, however small `--storage-readers` is
Status: partly fixed

**How it showed.** Twelve nodes each loaded another version on a budget of 2, and 8 read at once.
**Found by.** A separate review of the fleet, on real processes.
**Cause.** Versions share the budget, but each gets at least one reader, and all of the budget for its first 200 ms.
Versions with few chunks left [count for at most a quarter](../region.md#with-trunks) of the budget, so more of them than that exceed it too.
With `--cross-domain false` each domain also has the whole budget of readers, as it has [the whole rate](P7c-domains-each-take-the-cap.md).
**Fix.** None. An attempt gave no readers to the versions beyond the budget. Of four slow loads on a budget of 1, three then waited, and within 30 s their backstops had them all reading.
The backstop keeps promise 4, which allows no minute without a chunk. So versions would have to take short turns, and nothing plans across versions.
To divide the readers among domains that do not feed each other would leave each rack of a large fleet with one.
**Test.** `crates/cli/tests/cluster/caps.rs::many_versions_share_the_budget_of_readers`, which is expected to fail.
**Cost.** None.

## Partly fixed

In [the schedule](../schedule.md), versions take turns of 4 s, and one that waits is told so, which slows its backstop. Nothing is read before the schedule has answered.
A read that outlasts its turn still counts, so at most twice the budget reads at once.

Held strictly, that passed the test above and broke promise 4, as a separate test found before any release. 70 adapters whose reads hung kept a sound one waiting for over 100 s,
and with no fault, 22 versions on one reader went 89 s without a chunk. So a version that has waited 8 s now has a turn beyond the budget, and the test is again expected to fail.
With `--cross-domain false` the flag counts for each domain.

## Fixed, unless turns cannot go round in 8 s

The schedule counted versions where it should have counted readers, and each version could double its own while permits moved. It now [deals slots](../slots.md), and shortens the turns when many wait.
Twelve real agents kept to four readers on a budget of two, where they had reached five to seven. `many_versions_keep_to_twice_the_budget_and_none_waits_long` shows it in the simulator.

**What is left is a conflict.** If V versions are read by different nodes, and a read takes t, the last begins after about V × t over twice the budget. Where that is over 8 s, promises 20 and 247 cannot both hold, unless a read is cancelled, which promise 5 forbids,
or one node reads for all. The version then gets its turn. The test above has reads of 150 s, and is still expected to fail. A version that has brought no chunk for 8 s keeps no slot from others.
