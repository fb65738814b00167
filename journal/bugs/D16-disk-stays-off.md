# D16. A disk that fails at the start stays off
Status: open

**Found by** a separate test of the known issues, by a model.

**How it showed.** The tier stays off until the agent is restarted, though the disk works again. `status` says so.
Two more were listed with it: a rollout that storage stalls keeps an older one out, and one of six caps on address space aborted the agent in an allocation.

**Cause.** The tier's root, cap and block size are set only at the start. The newer rollout keeps its room by the rule that it wins. Rust aborts when an allocation fails.

**Fix.** None was tried. The way in which a replaced disk is taken up could serve one that was off too.

**Test.** In `crates/cache/src/tests/needs.rs`: `a_disk_that_failed_at_the_start_is_used_once_it_works` is expected to fail. The other two have no test.

**Cost.** None.
