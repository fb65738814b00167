# P7f. While a fleet has two planners, each takes the whole of `--max-storage-rate`
Status: fixed

**How it showed.** The fleet's planner was stopped for 1.5 s while one version loaded, and then a second was asked for. For the next 12 s storage served 4.0 MB/s under a cap of 2. Parts of a fleet that are cut off from each other pass it too.

**Found by.** A separate review of the core, on real processes.

**Cause.** An agent divides the budget only among the versions that it plans itself. After a pause it stands aside for 20 s, but only for the versions that were under way, so it plans new ones while another plans those. By reading, the same goes for `--storage-readers`.

**Fix.** None. An attempt made new versions stand aside for the rest of those 20 s, and the same fleet then read 2.0 MB/s, twice. It was not kept. By reading, one version can also seem to have paused after a slow answer from etcd,
or when a peer's ticks are rationed, and would then move the planner of every later one. The simulator could not check that, since it does not run the relay. Nor does it help a fleet that is cut in parts.
Dividing the cap by the number of possible planners would starve loads, as it did in [P7c](P7c-domains-each-take-the-cap.md).

**Test.** `crates/cli/tests/cluster/caps.rs::planners_that_work_side_by_side_share_the_cap_on_storage` is expected to fail. It cuts the fleet, since a pause leaves too short a time to measure on a busy machine.

## Fixed

A planner takes the share of the cap that the domains in its reach make up. A domain that has not answered, or has been silent for 2 s, may have a planner of its own. The test above passes.
So a dark rack costs a capped fleet that rack's share until the registry forgets it. With `--cross-domain false`, see [P502](P502-silent-senior-lifts-the-cap.md).
