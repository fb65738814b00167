# E5. A scored prompt gets another client's adapter
Status: fixed

**Found by:** A separate test of the clients and the vLLM plug-in, by a model.

**How it showed:** A request with `echo` and `logprobs` shared a batch with an adapter's. With 3 tokens it scored -6.46 for -6.24, and with 40 the
engine died.

**Cause:** vLLM's output layer has one slot for each request, and uses those for a prompt's rows too.

**Fix:** While a prompt is scored, the output layer takes each row's slot from its token. Refusing such requests would have been simpler, but
evaluations need them.

**Test:** `test_no_adapter_reaches_another_request` in `python/tests/engines/test_apart.py`. No GPU was run.

**Cost:** None for other requests.
