# N8m. A mate's hopeless part fails one that only a junior of another domain can read
Status: open

**Found by** a separate test of the relay, by a model.

**How it showed.** One node loaded a file that had gone. Within 1.5 s its mate loaded another, which only the other rack's idle junior could read. The mate exited with 65 after 2 s, in 6 runs of 6, and with 0 if it loaded alone.

**Cause.** The planner's inquiry is into the lost file. Its end also ends a part that has been fed nothing (`Member::outlasts_inquiry`), and [the canvass](../canvass.md) asks no juniors of other domains.

**Tried, and not kept.** Sparing every part that lacks the checked chunk, fed or not, served the mate in 6 runs of 6, within 3 s.
But each hopeless part then needs an inquiry of its own, one after another, so that many might pass the minute in which they must fail. Four on one node took up to 15 s. Larger numbers and the sweeps were not run.

**Test.** `testing/sim/tests/sim/parts.rs::a_part_that_only_another_rack_can_read_outlasts_a_mates_hopeless_one`, which is expected to fail. On real agents, only 9 fleets of 15 showed it.
