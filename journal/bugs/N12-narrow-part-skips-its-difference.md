# N12. A narrow part never used a difference
Status: fixed

**Found by** a separate test of the agents, by a model.

**How it showed.** One file of 64 was read whole.

**Cause.** What was missing was compared with the whole version.

**Fix.** It is compared with the part.

**Test.** `a_narrow_part_is_rebuilt_from_its_difference`.

**Cost.** None measured.
