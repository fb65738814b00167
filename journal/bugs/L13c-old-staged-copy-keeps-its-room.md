# L13c. A copy that was staged long ago keeps a served version off the disk for ever
Status: fixed

**How it showed.** A prefetch took the room of a version that was being served. Its rollout ended, and nobody ever used it. After any number of restarts the served
version was still not on disk, so a reboot would have fetched it. That was reported.

**Cause.** The mark that [L13b](L13b-restart-displaces-disk-copies.md) gave a staged copy never ended.

**Fix.** It ends a day after the last prefetch, or within an hour of the rollout's end if that is later. The next agent goes by the time of the file `prefetched`.
The rollout alone would not do: a lone agent forgets it at a restart, and etcd may be down.

**Test.** `crates/cli/tests/cluster/local/disks/staged.rs::a_copy_that_was_staged_last_month_makes_way_for_a_version_that_is_served`, which fails without the fix.
`crates/cache/src/tests/disk_prefetch.rs::a_staged_copy_is_kept_for_a_day_or_while_its_rollout_lasts_and_no_longer` covers an agent that keeps running.

**Cost.** A served version may stay off the disk for that day, even after `--cancel`; `evict` ends it. A clock that is a day fast at a start ends the mark early. Pin what must stay.

**Review.** On a real agent, a mark of 23 hours, one from next year and an old one that was pinned or prefetched again kept their room. One of 30 days did not, and one with 6 s left gave way while the agent ran. A rollout that outlasts the day was not tried.
