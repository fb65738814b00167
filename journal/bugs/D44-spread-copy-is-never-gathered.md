# D44. A spread copy is refused for ever, though one tier has room again
Status: open

**Found by** a separate test of the agents, by a model.

**How it showed.** With two memory tiers, a tag moved while neither had room for the whole version. The load was spread over both, and `--on-change` refused it.
Another reader ended and was evicted, but every retry was refused too, for the 130 s that it was watched. A claim without `readOnly` did the same on a node that was otherwise empty. So does every volume without `early`.

**Cause.** A reader cannot say that it needs one tier, so it refuses the copy only after the load. On each retry `RoomPlan::admit` finds that copy cached, and leaves it where it is.

**Tried, and undone** (54db652f). Such a reader said `one_tier` when it asked, and the agent evicted an idle spread copy if the planner found room for it in one tier. Both tests passed.
But a separate test moved the tag while storage was down: the node's only copy, which a rollout had staged, was destroyed, and a plain `run` then waited for storage. That is worse than the bug. It also did nothing beside a pin or a queued rollout.
So the copy must be gathered, and not fetched again. Two whole copies would then have their homes in RAM, and the version's path, which goes to "the highest", needs a new rule first.

**Other options.** Both refusals say to evict the version, which works.

- The reader could evict the copy itself. But it may lack the right to, an eviction also ends rollouts, and while no tier has room each retry would fetch the version again.
- A load could ask for one tier, and the cache could then gather a copy that nobody holds, as it does for `--tier accel`. That is the right fix. It needs a new placement in the socket protocol and in admission, which was too much just before 0.4.0. The accelerator tier is off by default.

**Tests.** `test_a_spread_version_is_followed_once_one_tier_has_room` in `python/tests/test_changing_leases.py`, and `volumes::defaults::a_version_that_was_spread_is_mounted_once_one_tier_has_room`, are expected to fail. Each also shows that an eviction cures it.
