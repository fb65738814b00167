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

- A newer rollout that storage stalls keeps its room. Only a failure or a cancel gives it up.
- If over 128 rollouts are unfinished on a node, the oldest wait for as long as the newer ones do. They no longer take turns.
- In a directory, `--cancel` now takes the turn too, so it fails after 15 s if an agent is frozen in its own.
- An ending of 0.2.0 outlives what it ends by an hour. If 0.2.0 had shortened the two leases at different times, a restart of etcd can use that margin up, and the replaced rollout then returns until its own lease ends.

## How it is tested

Two property tests play the plan against a model of a cache that spares only what ranks higher, on 1,000 random cases each. One draws histories of starts, cancels, failures, evictions and restarts.
`precedence.rs` and `replacements.rs` in the cluster tests do the like on real agents. `carried_over.rs` starts from what a real 0.2.0 wrote, in etcd and in a directory.

## A separate review

**What broke.** Each has a test that fails without its fix. All but the last were seen on real agents.

| what a user saw | cause | the rule now |
| --- | --- | --- |
| A node staged neither of two rollouts, though the older fitted. | The newer waited for a lease, and had its room in the sums all the while. | The sums count only room that a rollout holds. The ranks still let the newer one win later. |
| A plain `prefetch` removed a confirmed `--tier disk` copy. | Its backup ranked as its rollout did. | The backup of what is only prefetched displaces no rollout to disk. |
| A plain `prefetch` moved a confirmed `--tier accel` copy down to empty RAM. | It took the best tier, as a reader does. | Only a later rollout to the accelerator moves such a copy down. |
| A rollout to the accelerator waited for good behind an older one. | Ranks went by version, so the older had the rank of its version's newest rollout. | Ranks go by version and tier. |
| A rollout to empty RAM was said not to fit. | A newer one to RAM lay in the accelerator, and was counted in RAM. | It counts as one to any memory. |
| The first of two equal `prefetch` commands exited with 1, as in 0.2.0. | A repeat has a new id. | The command follows a repeat. |
| A copy could seem "evicted since" at the moment that it was staged. | The cache was listed before the outcome was read. | `standing.rs` reads them in the other order, for the plan and for `status`. |

By reading, a cancelled prefetch also had no rank until its task ended, and could then evict anything. What is not listed now ranks lowest. No test reaches that moment.

We first meant to count a newer rollout until the cache said that it must wait. But the older would have been called failed in between, and its `prefetch` would have ended.
The price of our choice is that an older rollout may begin first on an empty node, and lose its first chunks.

**What held.** Six fleets of three agents, half with etcd and half with a directory, took 1,558 random steps after the fixes: starts, cancels, `evict --fleet`, readers, and kills of agents and of etcd.
The listed rollouts matched a model after every step, each exit 0 was true by `ls` on every node, and a latecomer staged the newest that fit.
One version in all three tiers came back after a loss of memory. A real 0.2.0 staged, replaced and cancelled what this build had recorded, in both registries.

**Retired tests.** Two were of rules that still stand, and are back in a new form: a start that never reaches etcd replaces nothing, and one that cannot work
does not replace a rival that started while it waited its turn. The others were of holds, endings, the counting of leases, turns among 128, or builds before 0.2.0.

**Left.** The limits above stand, and the last two were not reproduced. To a reader, what is staged is still ordinary cache: its load may move a `--tier accel` copy down, and its backup may displace a `--tier disk` one.

**The changed assertion,** checked by reading in another review. "They contend for room" said that all rollouts being fetched fit together, which the new rule
makes false on purpose. Its successor says that each fits beside the room that newer ones hold, and "it would fit" says that one yields only if it does not.
That is as strict as the rule allows: the only case left open is a newer copy whose manifest has not come, whose size the plan cannot know.
That loads never hold more than the cap is now assumed of the model's cache, and not asserted of the plan. The model still has no accelerator tier.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/guides/operating.md) leaves out.

**Rolling out a new version**

A name or selector that matches no node makes it exit with 1, with `--detach` too. The rollout still waits for any that joins.

`prefetch` exits with 0 only when every running target has the version, or [the share that you ask for](../docs/guides/operating.md#when-a-fleet-command-succeeds). It counts only copies that are there now; deleted files are noticed within about 5 s.
It names the absent ones, which stage it when they return. If a registered target does not answer, or one cannot hear etcd, `prefetch` waits a minute, names it, and exits with 1. While etcd itself is in trouble, it keeps waiting and says why.

Newer rollouts may evict what is staged. In memory, so may a reader that has no other room. An agent stages a rollout once, so run `prefetch` again. [Declare](../docs/guides/operating.md#keeping-models-warm) or pin a version that must stay.

If a tier fails or storage denies access, `prefetch` fails, and the agent tries again after 15 s, and then after pauses that double up to 30 minutes. A retry waits while it might evict an older rollout,
and `evict` calls it off. A version that is spoilt, unpublished or too large is not tried again until the agent restarts.

**How long a rollout lasts**

A rollout is kept in the registry, so it goes on after Ctrl-C or `--timeout`. If `prefetch` is stopped before it has begun to record one, as while storage is failing,
none starts; `status` tells which happened. An agent with no registry keeps its rollouts until it stops.

A new rollout permanently replaces one with the same model name, tier and targets, whatever its [`--only`](../docs/guides/parts.md), so last night's needs no cancelling. Repeating a rollout does not fail a `prefetch` that waits for it.
The new one is refused if storage does not confirm that its version is published and has every file, if that check stalls for 60 s, if a file is cut short (except over plain HTTP), or if no target's tier is large enough.

If its files prove spoilt only later, `prefetch` exits with 65, and prints the command that stages the previous version again. `status --json` has that version as `previous`.
A node with room for only one version may have evicted it by then, unless it was leased or pinned.

**When there is not room for everything**

A node stages its newest rollout first, and then as many older ones as fit. It never evicts a newer one for an older one. A rollout that does not fit fails on that node,
and names the newer one in its way. It is staged after all if that one ends, fails or is evicted. A rollout that waits for a lease blocks no other.
One that storage has stalled keeps its room, so cancel it to let an older one in.

Readers come first. A rollout pauses on a node while a reader there loads another version, unless that load has been stalled for 20 s. It never evicts a leased or pinned one.
The chunks that it has already asked for still arrive, unless a reader has needed their room for 3 s. If readers keep evicting it, it [rests between tries](../docs/concepts/tiers.md#waiting-for-space).
If memory cannot hold both versions, it says so, and waits until the leases end or its lifetime does. Stage to `--tier disk` instead.
