# N8m. A mate's hopeless part fails one that only a junior of another domain can read
Status: fixed

**Found by** a separate test of the relay, by a model.

**How it showed.** One node loaded a file that had gone. Within 1.5 s its mate loaded another, which only the other rack's idle junior could read. The mate exited with 65 after 2 s, in 6 runs of 6, and with 0 if it loaded alone.

**Cause.** The planner's inquiry is into the lost file. Its end also ends a part that has been fed nothing (`Member::outlasts_inquiry`), and [the canvass](../canvass.md) asks no juniors of other domains.

**First tried.** Sparing every part that lacks the checked chunk, fed or not, served the mate in 6 runs of 6, within 3 s.
But each hopeless part then needs an inquiry of its own, one after another, so that many might pass the minute in which they must fail. Four on one node took up to 15 s. Larger numbers and the sweeps were not run.

Of 40 hopeless parts on as many simulated nodes, some did pass that minute, in 6 runs of 6.

**Fix.** A part outlasts an inquiry into a chunk that it does not want, until it has had nothing for 20 s. See [the decision](../a-refusal-ends-one-part.md).

**Cost.** Hopeless parts fail one after another, about 2 s apart, and all by the first inquiry after those 20 s. A sound part that is behind ten hopeless ones can still end with them.

**Test.** `a_part_that_only_another_rack_can_read_outlasts_a_mates_hopeless_one` and `forty_hopeless_parts_all_fail_in_time`, in `testing/sim/tests/sim/parts.rs`.
