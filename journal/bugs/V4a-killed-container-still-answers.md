# V4a. A container that was being killed still gave an answer
Status: fixed

**Found by** CI, once, on a busy machine: `a_container_that_starts_late_on_a_sub_path_of_a_dead_gate_gets_no_answer`.

**How it showed.** `ls $M | wc -l` printed 0 in a dead gate, as if the folder were empty.

**Cause.** No call had failed. The guard listed the processes once to stop them, and again to kill them. Those born in between
were killed one by one while they ran, so `wc` saw `ls` end. The first guess, that the guard had let the gate's device go, was wrong.

**Fix.** `crates/gate/src/ending.rs` is now the one way in which guards and gates end processes. It stops each thread, and lists again until
none can be forking and a listing finds no more. Only then does it kill, youngest first. After 5 s it kills those that it has.
A new guard joins its pod only once it has its name, so an older one cannot take it for a container.

**Test.** `no_process_of_a_container_that_keeps_forking_outlives_another_to_answer_for_it` printed the same 0 in 2 of 12 runs before the fix.
CI's test passed in all 12 of those.

**Cost.** One more listing of `/proc` for each kill.
