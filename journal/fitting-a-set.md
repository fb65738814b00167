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
  empty node's, so what is cached and unleased cannot turn a yes into a no.
- The ticket reserves all the places under one lock. With no step between deciding and entering, there is nothing to retry. Each other
  step demotes, evicts or preempts something, and so cannot recur, or is a wait with a reason.

Packing is a subset sum. The old code made two greedy passes over each version alone. The new one searches over all the versions' files,
largest first, and gives up after 8,192 spare steps. It is exact up to eleven files and four versions. Beyond that it can refuse a set
that would just fit, but it gives the same answer each time.

Only one version of a set can begin [on credit](evicting-while-fetching.md), so the largest does, once the others' space is free.
A set is promoted only if all of it is cached already; a companion that stays in RAM this time rises the next.

## Evidence
`tests/together.rs` compares the packing with a search of every placement, on 3,000 small cases chosen to be tight. It also plays random
sets on real files, some of them given up half way, and requires each to be admitted exactly when the search says that it fits an empty node.
