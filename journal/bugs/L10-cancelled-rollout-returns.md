# L10. A cancelled rollout came back when a frozen etcd member woke
Status: fixed

**How it showed.** A start timed out on the frozen member, and was repeated on another. The first copy was applied after the cancellation.
**Found by** the first reviews, of fe1f93d.
**Cause.** The write was unconditional, and so not safe to repeat.
**Fix.** Every start and cancellation writes `/chainload/turn`. A start is one transaction, which also deletes what it replaces, and holds
only if that key has not changed since the agent listed the rollouts. So a late copy does nothing, whether or not the first was confirmed.
**Test.** `crates/cli/tests/cluster/registry/rollouts.rs::a_request_that_reaches_etcd_again_brings_back_no_cancelled_or_replaced_rollout`,
which fails without the fix.
**Cost.** One more key. Rollouts that are started at the same moment take turns.

**Review.** The first reproduction holds. Late copies of each request were only traced by reading, and none undoes a confirmed one.
A second review froze one of three members while three rollouts replaced each other, seven times, and cancelled in three. After each thaw etcd held just what was last confirmed.
