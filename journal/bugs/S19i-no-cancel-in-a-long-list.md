# S19i. `prefetch --cancel` fails while etcd's list of rollouts is too long
Status: fixed

**Closed** by [the redesign of rollouts](../rollouts.md). A cancel ends what it finds on each page, and keeps no list. The rest of this file is from before that.

**How it showed.** With over 8,192 rollouts and endings in etcd, or 2 MiB of them, `--cancel` fails and says why. So only `etcdctl` can shorten the list.
**Found by.** The fixer of [S19](S19-two-keys-freeze-the-fleet.md). It is the cost of that fix.
**Cause.** `cancel` in `crates/agent/src/rollout/start.rs` and the registry's `cancel_rollouts` each begin with a whole listing, and a listing that was cut is an error.
**Fix.** A cancel reads the list page by page, and keeps only that version's rollouts, what they replace, and what holds or ends those.
The pages are of one revision. If etcd compacts that away, the rest are read at the newest; at first the cancel failed then, as the review found.
What agents delete by themselves still needs the whole list, since they chose it from the part that they follow.
**Test.** `crates/cli/tests/cluster/registry/floods.rs::a_rollout_can_be_cancelled_while_the_list_is_too_long` and `a_rollout_can_be_cancelled_while_etcd_compacts`, which fail without the fix.
**Cost.** A cancel reads the list up to four times, with a round trip for each 128 entries.
**Still open.** It fails, and says why, if that version's own entries exceed the limit. Agents never write so many. `a_version_can_be_cancelled_whose_own_rollouts_make_the_list_too_long` is expected to fail.
**Review,** by a separate review. `--cancel` removed the rollout and the one that it held, and spared another, behind 125, 9,000 and 70,000 entries (the last took 34 s). It now fails, and says why, if etcd is compacted past its revision between two pages: 3 of 10 times among 3,000 rollouts with a compaction each second, and never before. By reading, the rewritten test is stricter.
**Review,** by a separate review. Of the second form: among 3,000 rollouts, with a compaction each second, 30 of 30 cancels succeeded (7 of 10 before). By reading, each page is tried at most twice, and no entry that stays is skipped.
