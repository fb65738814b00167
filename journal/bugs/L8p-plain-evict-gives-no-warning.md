# L8p. A plain `evict` did not warn of the rollout that would undo it
Status: fixed

**How it showed.** `evict` without `--fleet` or `--nodes` exited with 0 and said nothing. At the next restart, a live rollout brought the version back.
**Found by.** A separate review of the operator's tools, on real processes.
**Cause.** Only a fleet command's report listed rollouts.
**Fix.** The agent's reply to `evict` names such a rollout, from what it has last heard of the registry, and the command prints a note.
**Test.** `crates/cli/tests/cluster/registry/fallback.rs::a_plain_evict_warns_of_a_rollout_that_would_undo_it`, which fails without the fix.
**Cost.** The reply `done` gains a field.
**Review,** by a separate review. On real agents a plain `evict` or its `--dry-run` warned on a target, also with etcd down, and not on another node. With an earlier command or agent it worked as before, without the warning.
