# D16. A disk that fails at the start stays off
Status: fixed

**Found by** a separate test of the known issues, by a model.

**How it showed.** The tier stays off until the agent is restarted, though the disk works again. `status` says so.
Two more were listed with it: a rollout that storage stalls keeps an older one out, and one of six caps on address space aborted the agent in an allocation.

**Cause.** The tier's root, cap and block size are set only at the start. The newer rollout keeps its room by the rule that it wins. Rust aborts when an allocation fails.

**Fix.** While the disk is off, the agent tries a write each second. Once that works, the disk is taken up as a replaced one is, and only then gets its cap.
The other two are left as they are. The newest rollout wins by a promise, until it is cancelled or its lifetime ends. An abort is a crash like any other.

**Test.** `a_disk_that_failed_at_the_start_is_used_once_it_works`, on a real file system that is read-only at first.

**Cost.** None.

**Still open:** [D16a](D16a-stalled-rollout-keeps-an-older-out.md) and [D16b](D16b-failed-allocation-ends-the-agent.md).
