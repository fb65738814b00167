# L8b. A rollout of a version whose files were overwritten replaced the good one
Status: fixed

[The redesign of rollouts](../rollouts.md) has since deleted the mechanism below, and the tests that were only of that.

**How it showed.** Files were overwritten with others of the same size after `publish`. The rollout started, and ended the one before it.
**Cause.** Only reading the whole version shows that it cannot be staged, and the old rollout was deleted before that.
**Fix.** The new rollout names those that it replaces. They stay in the registry, on hold: nobody stages or lists them. A target that finds the new one's
files spoilt takes them up again. The first target that stages it deletes them, after a random wait of up to 7 s, drawn so that few of
a fleet ask: one of 60 agents did, in each of three rounds. `--cancel` of the new one ends them too, unless it has been found spoilt and is staged nowhere.
If the new one's `--lifetime` is less than the old one has left, holding alone brought the old one back when the new one expired ([L8d](L8d-replaced-rollout-returns.md)).
So the starter writes an *ending* with it (`rollout/ending.rs`; since [L8h](L8h-cancelled-while-the-target-is-away.md), with every replacement), which outlives both, and by which the old one is over once the new one is gone.
A target that finds the files spoilt deletes the ending. Agents sweep away what is over within a minute.
**Test.** In `crates/cli/tests/cluster/registry/replacements.rs`, `a_version_whose_files_were_overwritten_replaces_no_rollout`, `a_spoilt_version_with_a_short_lifetime_replaces_no_rollout`
and `nor_does_it_when_its_lifetime_ends`, which fail without the fix. The rest there hold that a replaced rollout still stays ended.
**Cost.** A new field, `replaces`, and a new kind of entry among the rollouts. An earlier build passes both over, and stages both versions meanwhile. Rollouts on hold count towards the 1 MiB.
`--cancel` and `evict --fleet` make one survey while a rollout that concerns them is on hold. A rollout that expires or is cancelled before any target has read the spoilt
chunk counts as sound, since nobody can know better.

**Review.** A small target, an expiry and an eviction gave L8d. A rollback, a crash of all, and an etcd that was stalled or full held, each with a rollout on hold.
The ending came later. Another person ran eight histories with real expiries, in etcd and in a directory: repeats, rollbacks, two spoilt versions in a row, and a target that dies.
That and a stalled etcd gave [L8f](L8f-ending-written-apart.md) and [L8g](L8g-ending-deleted-too-late.md). Tests fail with the hold, the ending or its deletion undone. None did without the sweep, so one now waits for it.
