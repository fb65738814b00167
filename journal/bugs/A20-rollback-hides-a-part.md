# A20. A rollback to 55530738 hides every part in memory, so its `gc` frees a version that is being served
Status: fixed

**Found by** a separate test of upgrades and operators' tools, by a model.

**How it showed.** A server held a part, and its agent went back. `ls` was empty, and `gc --delete-files` deleted the checkpoint. The server's own files stayed.

**Cause.** A copy that has only parts names its record `record-of-parts`, which hides it from 0.2.0. 55530738 reads only `record`.

**Fix.** None. We looked for a record that 55530738 accepts and 0.2.0 does not, but by their code both find, decode and check a record alike. One in a part's own folder fails the check of its home.

**Tried.** The record was given its old name, under a reader of 4 MB of 16, in a tier of 10 MB, and the real builds were started on it.

| build | what it did |
| --- | --- |
| 55530738 | It ended the reader, as a part's files are now hard links and it expects symbolic ones. It took the link that we leave for 0.2.0 for a lease on the whole, and filled 17 MB. Its `gc` then freed the version. |
| 55530738, with that link removed | It kept to the cap, and still ended the reader. |
| 0.2.0 | It kept the reader, and filled 17 MB. |

So to show the record is worse than to hide it. For the same reason, 55530738 ends the reader of a part whose whole version is in memory, where the record has always been shown.
A fix would have to undo the hard links, without which a copy or a mount of a part is empty, and the lease that 0.2.0 sees (F15). Both are losses that take no such rollback. The changelog gives the step to take first.

**Closed by design.** [An older agent now refuses these tiers](../no-downgrades.md), so the rollback cannot happen. The text above describes 0.3.0.

**Test.** `test_the_release_refuses_a_tier_that_this_build_has_used`, with the real builds.

**Cost.** Going back needs empty tiers.
