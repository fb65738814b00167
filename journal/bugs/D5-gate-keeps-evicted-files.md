# D5. A gate kept evicted files
Status: fixed

**Found by** a separate test of one node, by a model.

**How it showed.** A load that fitted failed for want of space.

**Cause.** Files counted as free once unlinked, while a gate's binds or descriptors still held them.

**Fix.** A removal first unmounts the gate, and waits up to 5 s for its processes to end.

**Test.** `crates/cli/tests/cluster/local/gate_service.rs::a_victims_gate_has_ended_before_its_room_is_used_again`. It was not seen to fail without the fix.

**Cost.** Up to 5 s for each frozen gate, which may then still keep memory.

**What it left.** The frozen gate is [D5g](D5g-frozen-gate-keeps-evicted-files.md).
