# N7. A region with faults leaves loads unfinished
Status: partly fixed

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

## Partly fixed

The old test gave a hundredth of a core to work that needs 2 CPU-s, and whose idle upkeep alone needs more than that. It is now two tests: one of CPU for each load, and one with 0.03 of a core.

Counting the coordinator's messages showed that 77% were pings and pongs. A node whose link is choked pinged every line of every version four times a second, to find whose queue it was. A thread that is late looks choked too.

- It now does that on 16 lines once it has over 48, or on 4 for each version if it has many.
- The simulator now spaces out its ticks as the agent does, beyond 32 versions. All figures below have that.

| the busiest agent's CPU-s, with faults, one order | 128 adapters together | over 20 s |
| --- | --: | --: |
| before | 2.60 | 3.35 |
| with the shorter wait | 2.56 | 2.79 |
| and fewer pings | 2.13 | 2.37 |
| fewer pings alone, as kept | 2.22 | 2.90 |

The shorter wait dismissed a version of up to 64 chunks 250 ms after its last load, for 2 s, on a thread with many. **It was undone.** With it, `a_large_fleet_leaves_a_planner_that_is_late_with_cpu_to_spare`
took over 9 s in 3 of 24 runs, and without it in none of 24. The cause was not traced. It is one condition in `FleetPlanner::poll`.

With both, and 0.03 of a core, the slowest load took 67.5 s for 70.2, and one copy was read. With 0.015 an adapter still goes a minute without a chunk. No real region was run.

**Still open.** Lateness still makes work: 2,626 calls for 1,418. Nearly all of the difference is adapters' knocks, 1,223 for 126, because each version holds its own election when the coordinator is late or has died.
That needs [one election for each pair of agents](../one-control-plane.md), or a bound on the versions that are planned at once. `a_region_whose_planners_are_short_of_cpu_ends_its_loads_in_spite_of_faults` is expected to fail on that count alone.
