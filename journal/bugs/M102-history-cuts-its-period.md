# M102. `history --since` shows only each node's last eight loads
Status: fixed

**Found by** a separate test of 0.4.0. Of 13 loads within the hour it showed 8, left out the one that had failed, and exited with 0.

**Cause.** The period was applied by the command, to answers that agents had already cut short.

**Fix.** The question carries the period, and an agent tells all of it.

**Test.** `history::a_period_shows_all_its_loads_however_many`.

**Cost.** A node's answer may have 128 loads.
