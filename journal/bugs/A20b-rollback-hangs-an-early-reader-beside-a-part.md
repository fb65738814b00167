# A20b. A rollback hangs an early reader beside the reader of a part
Status: fixed

**Found by** a separate review of changed checks, by a model. The test of [A20a](A20a-rollback-hangs-an-early-reader.md) had lost this order.

**How it showed.** A part had a reader, and `run --early` of the whole version was loading as the agent went back. Its command had not read a late file of 4 MB after 30 s. If the part's reader had ended first, it had.

**Cause.** While a part has a reader, the copy's record is hidden ([A20](A20-rollback-hides-a-part.md)). So the earlier build does not feed its gate.

**Tried.** A build whose `create_with` shows the record whenever the whole is loading. The real builds were started after it, twice each.

| back to | as it is | with the record shown |
| --- | --- | --- |
| 55530738 | The early reader hangs, and the part's goes on. | The early reader finishes, and the part's is ended with 65. |
| 0.2.0 | The same. | The early reader finishes, and the part's goes on. |

So for the likelier rollback it ends a server that is serving, to save one that is starting. Both builds read a record alike, so it cannot be shown to one alone. It was not kept.

**Closed by design.** [An older agent now refuses these tiers](../no-downgrades.md), so the rollback cannot happen. The text above describes 0.3.0.

**Test.** `test_the_release_refuses_a_tier_that_this_build_has_used`, with the real builds.

**Cost.** Going back needs empty tiers.
