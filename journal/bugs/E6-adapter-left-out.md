# E6. An adapter is left out, wholly or in part
Status: fixed

**Found by:** A separate test of the clients and the vLLM plug-in, by a model.

**How it showed:** Under `--lora-target-modules`, an adapter of other layers answered as the base model. On two ranks, a layer of twice the width got
200.

**Cause:** The check asked whether a layer exists, not whether it takes adapters, and looked at one side only.

**Fix:** Each layer must be taken by some worker, with both sizes and its rank right. A saved embedding that differs from the model's is refused too,
since vLLM drops it.

**Test:** `test_no_adapter_reaches_another_request` in `python/tests/engines/test_apart.py`. The sizes of experts' adapters come from reading vLLM,
and were not run.

**Cost:** Adapters that were applied in part now get 400.
