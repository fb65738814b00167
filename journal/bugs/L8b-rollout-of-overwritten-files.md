# L8b. A rollout of a version whose files were overwritten replaced the good one
Status: partly fixed

**How it showed.** Files were overwritten with others of the same size after `publish`. The rollout started, and ended the one before it.
**Cause.** Only reading the whole version shows that it cannot be staged, and the old rollout was deleted before that.
**Fix.** The new rollout names those that it replaces. They stay in the registry, on hold: nobody stages or lists them. A target that finds the new one's
files spoilt takes them up again. The first target that stages it deletes them, after a random wait of up to 7 s, drawn so that few of
a fleet ask: one of 60 agents did, in each of three rounds. `--cancel` of the new one ends them too, unless it has been found spoilt and is staged nowhere.
**Still open** if the new one's `--lifetime` is less than the old one has left, or only the time of day could tell (L9c).
Holding the old one then was built, and brought it back when the new one
expired ([L8d](L8d-replaced-rollout-returns.md)). That broke a promise with sound files, so it is the worse bug.
**Test.** `crates/cli/tests/cluster/registry/replacements.rs::a_version_whose_files_were_overwritten_replaces_no_rollout`, which fails without the fix.
`a_spoilt_version_with_a_short_lifetime_replaces_no_rollout` is expected to fail. The rest there hold that a replaced rollout still stays ended.
**Cost.** A new field, `replaces`. An earlier build passes it over, and stages both meanwhile. Rollouts on hold count towards the 1 MiB.
`--cancel` and `evict --fleet` make one survey while a rollout that concerns them is on hold.

**Review.** A small target, an expiry and an eviction gave L8d. A rollback, a crash of all, and an etcd that was stalled or full held, each with a rollout on hold.
