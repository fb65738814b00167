# L10c. A command whose client had gone acted later, and undid what had been confirmed since
Status: fixed

**How it showed.** A `prefetch` waited for a failing store, and got Ctrl-C. When the store returned, it replaced a rollout that had been confirmed meanwhile, or brought back one that had been cancelled.
A paused agent woke, read the `unpin` of a client that had long gone, and undid a confirmed `pin`.
**Found by.** A separate review of the operator's tools, on real processes.
**Cause.** Only loads watched their connection. A start reads the rollouts and `turn` after it has waited for storage, so [L10](L10-cancelled-rollout-returns.md)'s guard did not cover it.
**Fix.** Before each step of a `prefetch`, `--cancel`, `pin`, `unpin` or `evict`, the agent asks the kernel whether the client has hung up, and drops the command if so (`obey`, in `socket/session.rs`).
A step that has begun is not called back, which is [L10d](L10d-step-that-has-begun.md).
**Test.** In `crates/cli/tests/cluster/registry/abandoned.rs`, `a_prefetch_that_is_interrupted_while_it_waits_replaces_no_rollout` and `an_agent_that_wakes_does_not_obey_clients_that_have_gone`, which fail without the fix.
**Cost.** One `poll` for each step. Ctrl-C now stops a command to many nodes part of the way, and a client of the socket must stay for its answer. A `prefetch` whose `--timeout` ends before its rollout has started starts none; its help and its message say so
(`one_whose_timeout_ends_first_does_not_say_that_its_rollout_goes_on`).
**Review,** by a separate review. A separate review ran the first reproduction, interrupted commands while their target or etcd was paused, and hung up on 150 commands at random instants; none undid a later one. A `prefetch` whose `--timeout` ends before its rollout has started now starts none, and says what it was waiting for, though the flag's help then said that the rollout goes on.
