# S19b. Rollouts of made-up digests took the agent's thread
Status: fixed

**How it showed.** With 6,000, a cold load had no answer in 90 s, the health probe failed, and the agent took 578 MB.

**Found by.** A separate review of the security table, on real processes.

**Cause.** All were begun at once, and each search is a session. Only local users' searches were rationed.

**Fix.** A node works on 128 rollouts at once, and one that has to search keeps its turn for at least 12.8 s. That is one local user's ration. The same attack now takes 66 MB, and the cold load 0.01 s.

**Test.** `crates/cli/tests/cluster/registry/floods.rs::few_of_many_rollouts_are_begun_at_once`, which fails without the fix.

**Cost.** If 128 rollouts wait on one node, for room or for storage, any further one waited behind them, until [S19h](S19h-rollout-behind-128-that-wait.md) was fixed.

**Review,** by a separate review. A new node staged 170 true rollouts in 15 s, and turns came back after a cancel and once there was room. Behind 128 that waited for room, a rollout to disk and one of a version already in RAM both stood still, and `prefetch` said "fetching". Far fewer that wait still take the whole thread if many versions are cached, as before the fix: 30 beside 100 did, and with 120 beside 300 a cold load of 1 kB took 40 s or more on a busy machine.
