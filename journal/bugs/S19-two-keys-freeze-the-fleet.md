# S19. Two keys in etcd froze every agent
Status: fixed

**How it showed.** A rollout that replaced 250,000 ids, and an ending of as many. No agent answered a cached load, a probe or SIGTERM, and a restart did not help.

**Found by.** A separate review of the security table, on real processes.

**Cause.** Each id of one list was searched for in the other. Only an honest writer kept to the limit of 1 MiB. Surveys and fleet commands had such searches too,
and each id that was to be ended got a task, a copy of its rollout and a listing of its own.

**Fix.** Each list that is read from etcd has a fixed room (`registry/src/etcd/mirror.rs`), and no list is searched for each entry of another. The oldest entries are kept.
A list that was cut puts the fleet in doubt, and `prefetch` refuses to work on it. Rollouts that are to end go in one batch, each once, and four batches at a time.

**Test.** `crates/cli/tests/cluster/registry/floods.rs::long_lists_in_a_rollout_and_its_ending_freeze_nobody` and `no_success_is_claimed_over_a_list_that_was_cut`, which both fail without the fix.
`a_rollout_that_found_no_room_is_staged_once_there_is_some` covers the way back. The batches have no test of their own.

**Cost.** While the rollouts are too many, `prefetch --cancel` failed too, until [S19i](S19i-no-cancel-in-a-long-list.md) was fixed. One answer of etcd may still take 256 MiB for a moment,
and a writer who keeps changing a full list keeps agents busy, though they answer in between.

**Review,** by a separate review. With each of the four lists cut in turn, `status`, `ls`, `pin`, `unpin` and `evict --dry-run` exited with 1 and said why, and `prefetch` failed or waited; `doctor` says nothing of it. Two steps back, each from a writer to etcd: over 65,536 expired rollouts with no lease hide every newer one from a listing that passes for whole, and behind that many keys in its domain an agent misses its own entry and registers twice a second. The batches were only read.
