# E8. A guard that cannot check passes
Status: fixed

**Found by:** A reading of the project's own notes, by a model.

**How it showed:** It was not seen in a run. A hook that did not fit only logged. Scales, an adapter's experts, values captured in a warm-up, and a
loader's copy of a rehearsal's zeros went unchecked.

**Cause:** Each guard took what it did not know for sound.

**Fix:** A guard that does not fit ends the start of a model of ours. Linear layers' scales for each channel or group are checked, and so are the
sizes of experts' adapters. A quantised KV cache never takes its weights last. `--split` refuses a load that keeps a copy of the zeros. The rest is
[E8b](E8b-single-scales-unchecked.md). An adapter that names its base without a digest still fits every version of that name: nothing in it says more,
and it answers as on a fresh server.

**Test:** `test_a_hook_that_no_longer_fits_fails_alone` in `python/tests/test_vllm_hooks.py`; the tests of scales in
`python/tests/engines/test_gaps.py`; `test_nor_does_a_copy_of_one` in `python/tests/engines/test_split.py`.

**Cost:** An unknown vLLM may need `CHAINLOAD_ALLOW_UNCHECKED=1`. With a quantised KV cache, the warm-up follows the last byte.
