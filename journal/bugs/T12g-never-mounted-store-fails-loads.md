# T12g. A load fails, and does not wait, if the store has not been mounted since the agent started
Status: fixed

**Found by** a reading of what fixed bugs had left, by a model. [T12b](T12b-empty-mount-point.md) chose the exit code, but promise 17 says that loads wait.

**How it shows.** `--store` is a bare mount point, as after a boot, and no peer can help. `run` exits with 1, and names the empty directory. With a stray file in it, it exits with 66.

**Cause.** An empty directory is also a new store, and the way to run an agent that has no storage. There a wrong digest or a bad source must fail the load.

**Tried.** T12b made every read of an empty directory an outage. A lone loader was then no longer served through an idle node.
T12f does that once the agent has read something there. Before that, the two cases give the same answer to every call, and need opposite outcomes.
A store in a folder below the mount point is absent, not empty, and is waited for.

**Tried again,** on top of T12f, by dropping its condition. The load then waited: it had not ended after 75 s, and its log named the empty directory. A lone loader was now served through an idle node.
But it harmed fleets in which one node has an empty store and the others are sound. One run each of the cluster's `storage_views` tests, on a busy machine:

| test | without it | with it |
| --- | --: | --: |
| `a_lone_loader_with_no_storage_gets_everything_through_an_idle_node` | 0.9 s | 3.0 s |
| `a_name_whose_files_are_gone_does_not_fail_another_node_that_must_borrow` | 11.8 s | 53.9 s |
| `a_mistyped_name_on_one_node_does_not_fail_another_that_must_borrow` | 6.9 s | stopped at 78 s |
| `a_load_that_begins_just_before_a_mistyped_one_is_given_up_can_still_borrow` | 8.8 s | stopped at 78 s |
| `one_sound_node_feeds_those_with_an_empty_mount_and_a_stale_mirror` | passed | failed |

So it was dropped.

**Fix.** The agent repeats the search for the manifest and the check of the name, above the relay, for as long as the directory has no `.chainload/` (`crates/agent/src/loads/unmounted.rs`). The load says so at once.
It looks for the mount twice a second, and asks its peers again every 10 s. A tag and a short digest wait as in an outage.
A failed try is also repeated if the store had not been seen before it, since the mount may have come meanwhile (`test_a_mount_may_come_during_the_first_try`).
A load that is past those steps [still fails](D250-unmounted-store-fails-a-known-version.md).

**Test.** `test_so_is_one_that_has_not_been_mounted_since_the_agent_started`, with and without a stray file, which fails without the fix.

**Cost.** Where nothing was ever published, and on a node that is run with an empty store, a wrong digest waits until `--timeout`.
`prefetch` and `pin` check their version before they begin, and still fail at once.
