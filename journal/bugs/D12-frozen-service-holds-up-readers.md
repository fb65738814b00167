# D12. A frozen `chainload gate` held up readers
Status: fixed

**Found by** a separate test of one node, by a model.

**How it showed.** Even readers that needed no gate waited.

**Cause.** Each call waited 20 s by itself.

**Fix.** After 5 s with no answer, all calls fail at once until that one is answered.

**Test.** `crates/cli/tests/cluster/local/gate_service.rs::a_frozen_service_is_known_to_be_so_and_is_used_again_once_it_wakes`.

**Cost.** The agent calls the service each second.
