# E11. With two ranks, a refused adapter breaks sound ones
Status: fixed

**Found by:** A separate test of the clients and the vLLM plug-in, by a model.

**How it showed:** After one adapter with no tensors, every second sound one failed. After 33 more tries nothing was answered.

**Cause:** When a step raises on one rank, vLLM leaves the others' replies unread, and later takes them for other calls'.

**Fix:** One step of ours checks and adds an adapter. It returns its failure, and never raises.

**Test:** `test_no_adapter_reaches_another_request` in `python/tests/engines/test_apart.py`.

**Cost:** None.
