# A tag's moves are numbered

**The problem.** A tag was one file, overwritten in place. A `PUT` that had been given up could land after a later one, and move the tag back
([L15](bugs/L15-late-request-moves-a-tag-back.md)). Conditions on the write helped only in buckets that honour them, and needed a fallback for each way of not doing so.

| option | outcome |
| --- | --- |
| A new name for each move, and readers list them | Agents on plain HTTP cannot list. |
| Names from the clock | A wrong clock wins, and readers cannot guess them. |
| Write move N+1, where N is the highest there | A command is killed with N+1 on its way, the next one writes N+1 too, and the first lands on it. |
| Mark N+1 as taken first, and then write it | That closes the above. But two commands at once can both take it, and the loser's request may land at any later time. |
| **The same, between a write and a read of one shared word** | At most one wins each number, with no condition or lock. Chosen. |

Only the last was built; the others fell to the histories above. It is one protocol for directories, NFS and buckets.

**The old file stays, as the head.** 0.2.0 reads it during an upgrade, and its manual says that it holds the digest. It also holds the move's number, as a line of spaces and tabs, which old readers trim.
Without that number a reader would search from 1, in 2 log N requests. With it, `resolve` takes two. A head that lands late is only a lower place to start.
A head with no number was written by 0.2.0 or by hand, and wins, so an old `tag` is never ignored. No head means no tag, so deleting it still removes the tag.

**Cost.** Four writes for a move instead of one, and two small files that stay. They are the tag's history, and a move that names no version could later serve for `untag`.

**What is left.** 0.2.0's own late requests, and its readers, have the old fault. A store must show a write to the next read, so a cache that remembers a 404 can hide a move behind a late head.

## A separate review

| what broke | now |
| --- | --- |
| A head that was copied from another tag brought its number along, and `resolve` went on from there to an old move. | A third line ties the number to the tag and the digest. Any other head counts as written by hand. |
| With the head and the oldest moves deleted, new moves filled the gap, and `resolve` then gave an old move from above it. | A writer passes over a number whose successor is taken, at the cost of one more read. |
| A web server that answers 200 and a page for what it lacks seemed to have moves without end. 0.2.0 had worked there. | Only a blank file marks a number as taken. |

The real 0.2.0 still resolves and lists the new tags. The tests that replaced those of conditional writes are stricter: they replay every write, with and without conditions.
Taking a 403 for "absent" gives at worst the head, which is all that 0.2.0 gave. A cache can give an old head, as before.
A head that is restored from a backup cannot be told from a late request, so it is passed over. The manual says both.

## A source's URL

`origins/HASH` had kept the old fault, and a worse one: it lists a version for each name, so a publisher of one name could write back another's old line. It now uses the same numbers (`store/src/moves/`).
Those order writes, but do not make a read and a write one step. So a publisher reads the last move only after taking its number, and tries again if the next number is taken by the time its own move has landed.
A log of one line a move would need no second try, but every `run` of the URL would then read all of it.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/reference/stores.md) leaves out.

**Tags**

`chainload tag --back llama:prod` moves it to the version that it named before, with the same check, and prints that version. It passes over removals and failed commands. Run twice, it returns to where it began.

Each move has a number and files of its own, so a request that lands late cannot undo a later move. Leave those files in place.
A move also holds its time, and names the move that it followed. So moves that are copied in from another store do not count, and nor do those that a writer's stale or partial view hid from it.
A `tag` or `untag` that fails leaves the tag where it was, or exits with 74 if it could not move it back. `tag-history` leaves out a `tag` that changed nothing.
A login for `tag` must be able to read and write `.chainload/tags/NAME@TAG*`. A tag is as fresh as the store's answers, so exempt `.chainload/tags/` from any cache in front of it.

**Tags of earlier releases**

They resolve as they did, and keep their history. Only `tag` and `untag` move a tag, and they only [add a note](one-writer-of-tags.md#closing-the-old-head) to `.chainload/tags/NAME@TAG`.

| once this release has moved a tag | what happens |
| --- | --- |
| That file is written or deleted, by an earlier release or by hand. | `resolve` and `run` fail, saying that the tag is in doubt, and `gc` frees nothing. Set the tag again. |
| An earlier `gc` runs. | It stops at `NAME@TAG.needs-0.4`, which it takes for a damaged tag. |
| An earlier release reads it. | It fails, and calls the tag damaged. So upgrade the agents before the host that runs `tag`. |
