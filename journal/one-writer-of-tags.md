# A tag's moves lie where no earlier release writes

**The problem.** People, 0.2.0 and `tag` all wrote `tags/NAME@TAG`, so `tag` could erase a rollback ([B7a](bugs/B7a-head-write-undoes-a-rollback.md)).
Exchanges, conditions and a log in `@turn` narrowed that and [B4e](bugs/B4e-restored-turn-undoes-a-move.md), and closed neither.

| option | why |
| --- | --- |
| Overwrite the old head once, with a text that old readers refuse | It would stop every old reader. But that write can land late on a rollback, which is B7a again. |
| A new top folder | Bucket policies, default ACLs and caches' exemptions name `tags/`, and would all have to change. |
| A folder for each tag | Its maker's umask would keep other publishers out. |
| **A new series, `NAME@TAG@moves`, each of whose moves has a hash of the old head** | Chosen. If the hash no longer fits, two writers disagree, and `resolve` fails until the next `tag`. It takes four reads, not two. |

A time or an ETag in place of the hash would also notice a rewrite with the same bytes, but would put every tag in doubt once the store is copied.
So a hand or 0.2.0 that writes what the file already holds changes nothing.

**Earlier builds** cannot see the new moves. Their `gc` would free a tagged version, so a damaged dummy tag stops it. An undecodable move above the old head stops the readers of 55530738 and 0.3.0.
Both were tried on the real builds. Nothing but a write of the head can reach 0.2.0, or a reader of a head with no number.

## Closing the old head

So those readers went on getting the version that the tag had left. And a rollback by 0.2.0 to the version in the old head, which is the likeliest one, wrote the same bytes and went unnoticed.

| option | why |
| --- | --- |
| Write the new digest there, or delete the head | Either can land on a rollback, and erase it. |
| Rename the head | It loses nothing, but buckets cannot, and old readers would call the tag absent. |
| A plain write where conditions are ignored | B7a again. |
| **Add a note to its end, before the move: by `O_APPEND`, or by a write that depends on its ETag** | Chosen. Every earlier release calls that head damaged, and we read past the note. Nothing is erased, and a killed command leaves no stale reader. |

The note holds the head's earlier time, for `tag-history`, and a random word. The fingerprint covers it, so any rewrite puts the tag in doubt, and a later note cannot hide that.
A false condition on the dummy tag shows whether a bucket honours conditions. Only the last option was built.

**The costs.** A bucket without conditions, or a file that only another user may write, refuses the first move of an old tag until a person adds `#`. That is a break, made because the other choices give a wrong answer.
A failed `tag` may leave old readers with an error. A backup from before the first move now puts the tag in doubt, since it has the bytes of a rollback. A backup that is a hard link gets the note too.

**What is left.** An ETag is often a hash of the bytes. So if our one conditional request lands twice, around a rollback with the same bytes, that rollback goes unnoticed. Old readers then get an error, and ours the last `tag`.

## A move counts only if it descends from the head

The first version kept the rule that a move counts unless the store contradicts it. With fewer writes to a move, two seeds of `test_a_tag_is_always_what_was_last_confirmed` then drew an older fault:
a writer with a stale view took a number that a later move had passed over, and that move still won.

| option | why |
| --- | --- |
| A move that takes a failed one back names it, landed or not | Tried. Both seeds still failed. |
| The later date wins | Two rivals would show as B, A, B, and a wrong clock would undo a move. |
| **Write the head only if the next number is still free after the move has landed** | Chosen, at one more read. Every later writer has then seen that move, so a reader may demand an unbroken chain from it. URLs were always written so. |
