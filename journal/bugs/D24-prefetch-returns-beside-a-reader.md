# D24. A prefetch that has yielded comes straight back, beside a reader of another part
Status: fixed

**Found by** the simulator: `chainload-sim replay 95000227 --family parts`.

**How it showed.** A prefetch was preempted and admitted again over 220 times in 3 s. The reader that needed its room did not start, and one with `--no-wait` behind that got no answer.
It was not seen with a real agent, whose prefetches also stand aside while readers load other versions.

**Cause.** A preempted prefetch keeps its reservation while its fetches are in flight, so it must wait its turn before it joins that again.
The rule was skipped if any reader was loading into the same copy, even for another part.

**Fix.** It waits its turn unless readers are loading all that it lacks.

**Test.** That seed, and `a_prefetch_that_has_yielded_waits_its_turn_though_a_reader_loads_another_part`. Both fail without the fix.

**Cost.** A second prefetch of such a part queues behind waiting loads, as it already did with no reader beside it.
