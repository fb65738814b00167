# V4. A Job started in a dead gate, and succeeded
Status: fixed

**Found by.** A separate test of volumes, by a model.

**How it showed.** Its runtime was 3 s slow, and it had a `subPath`.

**Cause.** No bar covers the kubelet's bind of a `subPath`, and the guard left after a second.

**Fix.** While there is such a bind, the guard keeps the dead gate's device for 150 s, and kills whoever enters.

**Test.** `a_container_that_starts_late_on_a_sub_path_of_a_dead_gate_gets_no_answer`.

**Cost.** Other calls into that gate wait as long.
