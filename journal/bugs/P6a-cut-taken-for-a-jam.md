# P6a. A node that was cut off in mid-load waited over 20 s before it read storage
Status: fixed

**How it showed.** On real links, such a node took up to 35 s over a version that storage gives it in 12, and once 82 s where that takes 60.
If the cut came before the load, it waited 5 or 6 s. The simulator shows the same at fe1f93d, so the fixes since then did not cause it.
**Cause.** Its fetches got nothing and all its peers were late, so it took the cut for a jam of its own link. It then allowed every call the longest
round trip that there is: 10 s for each election, and 25 s for a roll call.
**Fix.** A queue lets something through. With no word from anyone for 2 s and no bytes of a chunk, a jam earns no patience (`talk/lines/queues.rs`).
On real links, five cuts at 0 to 1 s then took 11 to 19 s, against 17 to 35.
**Test.** `testing/sim/tests/sim/stalls.rs::a_node_that_is_cut_off_in_mid_load_reads_for_itself_within_ten_seconds`, which fails without the fix.
**Cost.** None seen. A proof still takes 5 s of silence.

**Review.** Its test fails with the fix taken out. In 324 simulated loads, one node or two were cut off both ways, deaf or mute, at three moments, in three fleets.
None waited for the backstop. A lone node took at most 8 s more than storage needs, or 12 s if it was only mute. Real links were not tried.
