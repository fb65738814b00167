# N7. A region with faults leaves loads unfinished
Status: open

**Found by** a separate test of the agents, by a model.

**How it showed.** At 55530738, 2,400 agents read 2.3 copies, and left 1,027 loads unfinished after 150 s.

**Cause.** See [the region](../region.md). [Trunks](../trunks.md) came later.

**Fix.** None.

**Test.** `a_region_whose_planners_are_short_of_cpu_ends_its_loads_in_spite_of_faults`, expected to fail. It has 64 racks and 129 versions, with a floor of 25.6 s, and less CPU stands for more racks.
With a tenth of a core they took 31 s with faults, with 0.05 up to 42, and with 0.03 up to 67. With 0.015, one order went a minute without a chunk, and another took 250 s and read 2.25 copies.
Without faults they took 30, 36, 59 and 213 s. So there the cause is the cost of planning, and faults add little.

**Tried, and not kept** ([patch](../small-rules.patch), `n7a` to `n7c`), with 0.015 of a core. An order takes most of a minute to play, so each had only four.

| rule | orders that break a promise | the others: mean s | mean copies |
| --- | --: | --: | --: |
| none | 2 | 241 | 2.32 |
| A shared planner plans an eighth as often. | 4 | | |
| Its followers beat every 3 s, for every 1. | 1 | 157 | 2.14 |
| They stay with it through 20 s of silence, for 5. | 3 | 228 | 1.56 |

None is a cure. Rarer beats gain a third, but an adapter still waits a minute for its first plan, and every crowded fleet would notice a dead node 2 s later.
