# D4. `evict` succeeded and freed nothing
Status: fixed

**Found by** a separate test of one node, by a model.

**How it showed.** With the gate down, `evict` exited with 0 and the bytes stayed.

**Cause.** It never looked at how the removal ended.

**Fix.** It fails while any of the version's files remain, when repeated too.

**Test.** `crates/cli/tests/cluster/local/gate_service.rs::evict_succeeds_only_once_the_bytes_have_gone`.

**Cost.** An eviction that takes over 15 s fails, and goes on.
