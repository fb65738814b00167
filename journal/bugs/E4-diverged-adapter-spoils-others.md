# E4. One diverged adapter spoils other clients' answers
Status: fixed

**Found by:** A separate test of the clients and the vLLM plug-in, by a model.

**How it showed:** Beside an adapter that held NaN, 65 of 66 answers of the base model were garbage, and some still were after it had ended.

**Cause:** Rows with no adapter had their input zeroed, and were still multiplied by the last slot's weights. The NaN then stayed in the KV cache.

**Fix:** The product is masked, blocks are zeroed as they change hands, and weights that are not finite are refused. The first two also cover finite
weights that overflow.

**Test:** `test_no_adapter_reaches_another_request` in `python/tests/engines/test_apart.py`.

**Cost:** A scratch tensor for each adapted layer's product on a CPU, and the zeroing. Not timed.
