# H7. After a disk hangs, no new agent can start
Status: fixed

**How it showed.** After SIGTERM, the next agent said "another agent is using … as its ram tier".

**Found by** the first reviews, of fe1f93d.

**Cause.** A thread that is stuck in the kernel keeps the process's descriptors open, and held the handle whose drop unlocks the tiers.

**Fix.** The agent unlocks the tiers by hand as its last act, with the ledger locked for good (`TierLocks`). SIGKILL is [H7a](H7a-killed-agent-keeps-successor-out.md).

**Test.** `crates/cli/tests/cluster/local/disks/hangs.rs::an_agent_that_is_stuck_on_its_disk_lets_its_successor_in`, which fails without the fix.

**Cost.** None.

**Review.** The first reproduction passes, on a fixed port. `TierLocks` was read, which found H7b.
