# Clearing a store

## The problem

Hourly checkpoints of 640 GB add 15 TB a day, and nothing removed a version or a tag. Deleting is the one thing here that cannot be undone, and a store may have no locks or conditional writes.

## What was built

- `gc/rule.rs` is a pure function from the catalogue, the fleet's use and the date to each version's fate.
- Retirement is a time in the record. Heads read that anyway, so the warning costs no request.
- `gc` announces the paths that it may change, and then surveys the store again. A publisher writes its record, and then reads the announcements. One of the two always sees the other, as in Dekker's algorithm.
  That costs a `publish` three listings of a small folder, and the `tag` of a version that is not retired nothing.
- A removed tag is a numbered move like any other.

The tests freeze `gc` at each of its requests while a `publish` or a `tag` runs, and the other way round, and kill it at each. A property test plays random histories over shared folders, names and digests.

## Dropped on paper

| option | why |
| --- | --- |
| Rely on the grace alone. | An old checkpoint may be published again, or a new version may share its files, just as it is freed. |
| A lock. | Some stores ignore conditions, and a `gc` that hashes for an hour would hold up every trainer. |
| The publisher waits for `gc`, and tries again. | By then its files may be gone. The case is rare, and an error is simpler. |
| Retirement in a file of its own. | `gc` would never write a record, but every head would make one more request. |
| Judge a file by its size and time, or by its last chunk. | `mv` keeps times, and a fine-tune may leave the last tensors alone. |
| `untag` deletes the tag's file. | A request that lands late would remove a later tag. |
| Delete uploads unasked. | An upload may be the only copy too. |

## What it cannot prevent

A request to delete that is delayed for over half an hour, in a frozen process or on the network, may land after the same version has been published again.
