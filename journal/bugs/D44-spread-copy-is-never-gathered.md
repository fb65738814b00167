# D44. A spread copy is refused for ever, though one tier has room again
Status: fixed

**Found by** a separate test of the agents, by a model.

**How it showed.** With two memory tiers, a tag moved while neither had room for the whole version. The load was spread over both, and `--on-change` refused it.
Another reader ended and was evicted, but every retry was refused too, for the 130 s that it was watched. A claim without `readOnly` did the same on a node that was otherwise empty. So does every volume without `early`.

**Cause.** A reader cannot say that it needs one tier, so it refuses the copy only after the load. On each retry `RoomPlan::admit` finds that copy cached, and leaves it where it is.

**Fix.** Such readers now say `one_tier` when they ask. If the copy is idle, no load is queued, and the planner finds room for it in one tier, the agent evicts it, and the load begins anew.

| other option | why not |
| --- | --- |
| The reader evicts the copy itself. | It may lack the right to, an eviction also ends rollouts, and while no tier has room each retry would fetch the version again. |
| Gather the copy into a new one. | Not built. Two whole copies would have their homes in RAM, and the version's path goes to "the highest", so readers could move it back and forth between a folder and a FUSE mount. |

**Tests.** `test_a_spread_version_is_followed_once_one_tier_has_room` and `volumes::defaults::a_version_that_was_spread_is_mounted_once_one_tier_has_room`, which were the expected failures.

**Cost.** A new field in the socket's `load`, which an older agent ignores. The version comes again, from disk or the network. One that is pinned, or has another reader, stays spread.
