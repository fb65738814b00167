# Fitting a set of versions

## The problem
At 0de7aac, `run --with` could retry for ever on an idle node, or be told that it could never fit. A group first checked that its versions
fitted together, and then let each enter as a load of its own, which worked out its place again by other rules. Where the two
disagreed, all let go and began again. A cached companion was promoted into the place that the group had meant for another, or was
counted as immovable although nobody leased it.

## The choice
Teaching the check about promotion would have cured one case of three. Instead there is no group: a ticket is for a list of versions, and
one version is a list of one.

- `ledger/packing.rs` says whether versions fit in some room, and where each file goes.
- `ledger/plan.rs` tries that around the cached replicas, then without some of them, and at last without any. The last try is the
  empty node's, so what is cached and unleased cannot turn a yes into a no. [Nor a no into a yes](#the-same-answer-at-any-size).
- The ticket reserves all the places under one lock. With no step between deciding and entering, there is nothing to retry. Each other
  step demotes, evicts or preempts something, and so cannot recur, or is a wait with a reason.

Packing is a subset sum. The old code made two greedy passes over each version alone. The new one searches over all the versions' files,
largest first, and gives up after 8,192 spare steps. It is exact up to eleven files and four versions. Beyond that it can refuse a set
that would just fit.

Only one version of a set can begin [on credit](evicting-while-fetching.md), so the largest does, once the others' space is free.
A set is promoted only if all of it is cached already; a companion that stays in RAM this time rises the next.

## Evidence
`tests/together.rs` compares the packing with a search of every placement, on 4,500 small cases chosen to be tight. It also plays random
sets on real files, some of them given up half way, and requires each to be admitted exactly when the search says that it fits an empty node.

## The same answer at any size
Beyond four versions, the answer still depended on the cache: 3 of about 130 random sets of six showed it. A cached copy could lead the bounded
search to a placement that it missed on an empty node. And of many cached versions only the first few were tried in place, so an idle one could hide
a leased one. The order of `--with` was never a cause, as a ticket sorts its versions.

| option (weighed on paper; only the last was built) | what goes wrong |
| --- | --- |
| A longer search | It moves the limit, and runs under the cache's lock |
| A table of the sums that the files can make, thinned to a fixed size | More room could never turn a yes into a no, but it is coarser than the search for a model of 1,200 files |
| **Ask first what the node would say with everything evictable gone** | A set that the search misses is refused, or waits, even if a lucky order of loads has put all of it in memory |

`RoomPlan::wait_for` and `could_ever_fit` ask that, and see only what is leased, pinned or loading. Only after a yes are the cached copies tried, to save
moving them. A property test gives sets of eight to eleven versions to a bare node and to ones that hold some of them, beside the same leases and in another order.
It fails if cached copies take part in the first question.

One thing does look at the cache: a set that is all there already is not asked whether it fits ([T18](bugs/T18-never-fits.md)).

Beyond four versions, every prefix of the set used to be tried, both for which cached copies stay and for which versions lie wholly in the accelerator.
For 32 versions of 1,000 files, queued on nearly full tiers, another user's cached load then took up to 0.27 s, and up to 3.7 s on a crowded machine.
With only all, none and a greedy choice, it took at most 0.03 s beside the first of those runs. But that refused more small sets than before, so every subset
is now tried where that is cheap, as for six versions of 64 files in all.
