# Rollouts are desired state

## The problem

Rollouts had 44 bug files, and 34 of those were found after the first of their kind. The registry held a history. A replaced rollout stayed on hold,
an *ending* said that it must not return, and the lack of an ending meant "spoilt". Targets wrote those keys, so one node's view became the fleet's
([L8r](bugs/L8r-one-bad-view-marks-a-rollout-spoilt.md)), and a death between two writes left a wrong state ([L8i](bugs/L8i-cancelled-after-the-stager-died.md)).
On a node, the cache evicted as it liked, and the agent then guessed who was to blame ([L8o](bugs/L8o-earlier-rollout-evicts-a-later-one.md), [L8s](bugs/L8s-waiting-rollout-is-blamed.md)).

## What we built

1. One key for each model name, tier and set of targets. Only a start or a cancellation writes it.
2. A node's plan is a pure function (`agent/src/rollout/plan.rs`): newest first, as many as fit, passing over any that has failed here.
3. The cache is told the plan's order (`cache/src/ledger/ranking.rs`), and never evicts against it.
4. `--lifetime` is the lease, and means "at least".

The files that are only about rollouts went from 1,297 lines to about 820, without tests. All the source that the change touched is about 620 lines shorter.
Nothing was timed. A node that has rollouts now lists its cache once a second, to make its plan.

**Given up:** a replaced rollout does not return by itself. And an etcd that elects a leader more often than a lifetime keeps that rollout until it is cancelled or replaced.

## Options that lost

These were rejected by reasoning, and not built.

| option | why not |
| --- | --- |
| Sums against the caps, with no change to the cache | They know nothing of leases. Where both fit but for a server, the older rollout would still evict the newer, or hold its room. |
| Ranks in the cache, with no sums | Exact, but an older rollout that can never fit would wait for a day, and its `prefetch` with it. The sums fail it at once. |
| An evicted rollout keeps its room in the plan | A reader's eviction of a small new one would keep a large old one out for good, in an empty tier. The checker's `passes_another` asks for the opposite. |
| Verifying a sample of chunks before a replacement | The starter's domain would read those chunks twice with no failure, against promise 5 ([L8c](bugs/L8c-head-requests.md) met the same rule). So overwritten files still show only as exit code 65. |
| etcd's revision as id and order | A directory has none, an emptied etcd uses them again, and 0.2.0 rewrote its keys to shorten leases. 0.2.0's `number` serves all three backends, now that it is chosen inside the turn. |
| A new prefix for the keys | It needs a migration, and someone to run it. Under the old prefix, 0.2.0's entries are read as they lie, with two lines to heed their endings. |
| Cancelling by deleting the key | Keys are now used again, so a late copy of the request would end a later rollout. A conditional delete is a transaction, which a full etcd may refuse. So a cancel revokes the lease. |
| In a directory, the date alone | A wrong clock would end a rollout early, which "at least" forbids. The cost is that one which expired while no agent ran may live again after a reboot. |

## A wrong guess

Copies on disk are coded, so the sums add what coding has saved to the disk's cap. We first took that to be the bytes held less the bytes used.
But a load reserves its whole size before it holds any, so a rollout that began took its own room away, and was said not to fit. The cache now counts whole copies only.

## Limits

- A newer rollout that storage stalls, or that waits for a lease, keeps its room in the plan. Only a failure gives it up.
- If over 128 rollouts are unfinished on a node, the oldest wait for as long as the newer ones do. They no longer take turns.
- In a directory, `--cancel` now takes the turn too, so it fails after 15 s if an agent is frozen in its own.
- An ending of 0.2.0 outlives what it ends by an hour. If 0.2.0 had shortened the two leases at different times, a restart of etcd can use that margin up, and the replaced rollout then returns until its own lease ends.

## How it is tested

Two property tests play the plan against a model of a cache that spares only what ranks higher, on 1,000 random cases each. One draws histories of starts, cancels, failures, evictions and restarts.
`precedence.rs` and `replacements.rs` in the cluster tests do the like on real agents. `carried_over.rs` starts from what a real 0.2.0 wrote, in etcd and in a directory.
