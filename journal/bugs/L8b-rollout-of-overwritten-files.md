# L8b. A rollout of a version whose files were overwritten replaced the good one
Status: fixed

**How it showed.** Files were overwritten with others of the same size after `publish`. The rollout started, and ended the one before it.
**Cause.** Only reading the whole version shows that it cannot be staged, and the old rollout was deleted before that.
**Fix.** The new rollout names those that it replaces. They stay in the registry, on hold: nobody stages or lists them. A target on which the new one
fails, for whatever cause, takes them up again. The first target that stages it deletes them, after a random wait of up to 7 s, drawn so that few of
a fleet ask: one of 60 agents did, in each of three rounds. `--cancel` of the new one ends them too, unless it has failed somewhere and is staged nowhere.
**Test.** `crates/cli/tests/cluster/registry/replacements.rs::a_version_whose_files_were_overwritten_replaces_no_rollout`, which fails without the fix.
The other two tests there hold that a replaced rollout still stays ended.
**Cost.** A new field, `replaces`. An earlier build passes it over, and stages both meanwhile. Rollouts on hold count towards the 1 MiB.
If the new one expires before any target has staged it, an earlier one with time left goes on. A target that fails for a cause of its own stages
the old version until another has the new. `--cancel` and `evict --fleet` make one survey while a rollout that concerns them is on hold.
