# F12d. An agent with a fast clock drops live rollouts as it repairs etcd
Status: fixed

**Found by** a separate test of backups and restores, by a model.

**How it showed.** etcd came back empty, and a rollout of an hour was gone after seconds.

**Cause.** The agent compared its own date with the starter's, and then marked etcd as repaired.

**Fix.** A rollout carries its lifetime, which each agent counts from when it first saw it. One that an agent takes for expired is left to the others.

**Test.** `a_fast_clock_does_not_shorten_a_rollout_that_is_put_back`.

**Cost.** An agent that joined late may put a rollout back for up to one more lifetime.
