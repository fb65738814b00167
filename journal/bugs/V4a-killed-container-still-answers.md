# V4a. A container that was being killed still gave an answer
Status: fixed

**Found by** CI, once, on a busy machine: `a_container_that_starts_late_on_a_sub_path_of_a_dead_gate_gets_no_answer`.

**How it showed.** `ls $M | wc -l` printed 0 in a dead gate, as if the folder were empty.

**Cause.** No call had failed: `ls` was killed, and `wc` lived on. The first guess, that the guard had let the gate's device go, was wrong.
Two ways were found, and which of them CI met is not known.

1. The guard listed the processes once to stop them, and again to kill them. Those born in between were killed one by one while they ran.
2. The plug-in put the real folder over a dead gate. The guard then killed only a process that had a folder open there. One that was
   still waiting to open it hung, to fail 150 s later. CI's test took that silence for a pass, in 9 of 15 runs after the first fix.

**Fix.**

1. `crates/paths/src/ending.rs` is the one way in which guards and gates end processes. It stops each thread, and lists again until
   none can be forking and a listing finds no more. Only then does it kill, youngest first. After 5 s it kills those that it has.
2. A container, which is a mount namespace, ends whole. The plug-in covers only a gate that lives both before and after the mount, and otherwise kills.

A new guard joins its pod only once it has its name, so an older one cannot take it for a container. It also ends once its pod's folder has gone.

**Test.** `no_process_of_a_container_that_keeps_forking_outlives_another_to_answer_for_it` printed the same 0 in 2 of 12 runs before the fix.
`a_container_ends_whole_if_one_of_its_processes_works_in_a_dead_gate` shows the second way. CI's test now also requires the container's death.

**Cost.** One more listing of `/proc` for each kill. A shell that was left working in a gate takes its container with it if that gate dies.
