# A17g. A neighbour's record with a date in the future stopped `gc` until then
Status: fixed

**Found by** a separate reading of the fix of [A17f](A17f-use-that-no-file-took.md), by a model.

**How it showed.** A state folder held another agent's record, in which a use, a gap or the damaged file itself was dated three years ahead. `gc` freed nothing that this date covered.

**Cause.** Since A17f an agent joins every record in its folders. It took their dates as they were, and wrote them into its own.

**Fix.** Another's date counts as the present at most. The agent's own dates stay: if its clock is slow, it would write over the only true ones.

**Test.** `test_a_neighbours_date_in_the_future_counts_as_the_present`.

**Cost.** While such a file is there, each start of the agent counts as a use, so the grace begins again.
