# Telling two histories of a tag apart

A move's number was its only identity. So a store that was filled from another, a login that is denied the other's files, and a mount with a cached "absent"
each made two histories pass for one ([B4](bugs/B4-back-fill-moves-a-tag-back.md), [B5](bugs/B5-tag-from-a-partial-view-is-lost.md)). The options were weighed on paper, and only the chosen ones were built.

| option | why |
| --- | --- |
| A random id for the series | A stale mount reuses a number within one series. |
| Fail on a 403 | S3 gives that for every absent key to a login that may not list, and such logins are promised to work. |
| Demand an unbroken chain | Rivals do not see each other's moves, so one confirmed move would not count. |
| The latest time wins | A wrong clock would undo a confirmed move. |
| **A move names the last one that its writer saw, by number and hash, and is skipped only if the store contradicts that** | Chosen. Readers of both earlier builds still read the files, since the numbers are white space. |

The hash covers the move's time, so two stores that tagged the same version first still differ. The time also gives `tag-history` dates that survive a copy.

## The order of the writes

A guard on the tag's file must hold the tag ([B6](bugs/B6-refused-tag-takes-effect.md)), and a file that is written by hand must stay the last word ([B7](bugs/B7-paused-tag-undoes-a-rollback.md)).

| option | why |
| --- | --- |
| The head first, and then the move | It closes both. But with two rivals, B's head, A's head and then B's move show B, A, B. |
| Take the move back if the head is refused | Servers could start on the refused version meanwhile. It is kept for failures that come later. |
| **Write the head as it is, then the move, then the head unless a person has since** | Chosen. A late copy of the first write is harmless, since it has a number. A head with none is made a move first. In a bucket, both writes depend on the ETag. In a directory they are exchanges. Elsewhere [B7a](bugs/B7a-head-write-undoes-a-rollback.md) is left. |
