# F210. With 128 rollouts that wait for room, an agent on a busy machine takes etcd for silent
Status: fixed

**Found by** a test that failed on a busy machine: `prefetch` ended with "etcd is unavailable: no answer in 4s". It shows on one core that is shared with 14 busy loops.

**Cause.** The agent has one thread. Each rollout made a plan of all the rollouts as it began, and then kept looking for room. With little of a core, all were due in every round of the scheduler, and a call to etcd takes many rounds.

**Fix.** Rollouts that begin together share one plan. Those that need room take turns, one step in each round.

**Test.** `registry::floods::a_rollout_that_needs_no_room_passes_128_that_wait_for_some`, and the one in `rollout/turns.rs`.

**Cost.** A rollout that needs room waits one round more at each step. Readers take no turns.
