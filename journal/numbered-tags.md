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
