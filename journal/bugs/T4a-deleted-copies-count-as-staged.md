# T4a. A staged copy whose files had been deleted went on counting
Status: fixed

**How it showed.** A file was deleted from one target's memory tier, and the data from another's disk. For the next 80 s `status` said "staged on 3 of 3 nodes",
by the count that a waiting `prefetch` uses.

**Cause.** The fix to T4 asks the ledger, which learnt of a deletion only from a reader, a peer or the scrub, after up to 6 hours.

**Fix.** While a rollout lasts, each target looks at its files' sizes every 5 s, and hands what is missing to the scrub. `ls` then tells the truth too.

**Test.** `crates/cli/tests/cluster/registry/rollouts.rs::a_copy_whose_files_have_been_deleted_is_not_counted_as_staged`, which fails without the fix.

**Cost.** One `stat` for each file every 5 s, or as seldom as once a minute if that would take over a hundredth of a core. A count can be that much out of date.
Bytes that are overwritten in place are still found only by a reader, a peer or the scrub.

**Review.** A separate review deleted a file, cut it short and deleted its folder, in each of three tiers. Each ceased to count within 6 s. Staging again mended all but the
cut copy on disk, which gave [T4c](T4c-chunk-cut-in-its-middle.md).
