# Declared tags and pins

Tests on real agents showed four faults in the first `apply`.

## Who reads a tag

Only the senior agent did, and any answer that differed counted as a move. A senior whose store lagged rolled the fleet back, and one with an empty mount froze it.

- **Chosen:** the record keeps the store's number for the latest move. Any node may raise it, and none may lower it, not even by `apply`, which fails instead. About three agents of each domain are drawn every 10 s, so the reads do not grow with a domain.
- Passing the job on when the senior fails does nothing about a store that lags without an error.
- Ordering by the moves' dates would survive a restored store, but a mover with a slow clock would be ignored. After a restore, the operator applies a file without the tag.
- Tags of 0.3.0 all have the number 0, so they are followed from their first move by this release.
- A node that mounted another store, whose tag had more moves, raised the fleet to that store's version. Now the record keeps the move's date too, and only a store whose history has that very move may raise it, or `apply` it.
  An id for each store would be copied with it, and would need a write to stores that exist. A copy that is taken after the fleet's last move and then tagged is byte for byte what the real store would be after that `tag`, so nobody can tell them apart.
  A source's URL and a tag of 0.3.0 have no dated moves, and still go by number alone.

A moved tag also used to jump to the top of the file's order. It now keeps its place.

## Who pins

A declared pin was an order, which a loop polled for once a second, apart from staging. So `apply` returned before the pin, never heard of a refusal, and a lower declaration's pin kept a higher one out.

- **Chosen:** the rollouts pin, and "staged" includes the pin. A copy that a reader takes just before it is staged again. The list of pins marks those that only a declaration asked for, in the same write, and a later `pin` removes the mark. Orders know nothing of declarations, and `unpin` is refused meanwhile, so the two need no ordering.
- A hold in memory, by the cache's ranking, needs no state folder. But a restart would drop it until the record is heard, just when readers reconnect.
- A pin gives way while a higher declaration has yet to arrive and the two may not fit. The sum allows generously for bookkeeping. If both fit after all, the lower is pinned again.

## Many files

A rollout that replaces another first confirms each file, and had 90 s for all. 20,000 files at 200 ms take 125 s. It now has 60 s for each next file, and tells its client every 90 s that it still runs. More requests at once would only have moved the limit.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/guides/operating.md) leaves out.

**Keeping models warm**

- The file is the whole list, and `models = []` ends every declaration. What was staged stays as cache. If any model is wrong or unpublished, nothing changes.
- Every 10 s, about three agents of each domain read each tag. The fleet follows the latest move that any has seen, so all nodes stage the same version. Only moves by this release's `tag` count.
- `apply` fails on a node whose store lacks that move. After restoring a store, first apply a file without the tag.
- With `pin = true`, a node has staged a version only once it has pinned it, and refuses to `unpin` it. The pin moves with its tag. One made with `chainload pin` outlasts the declaration. In a fleet, it needs `--secret-file`.
- A version that was displaced comes back once that evicts nothing. Where not all fit, those higher in the file win, even over a declared pin.
