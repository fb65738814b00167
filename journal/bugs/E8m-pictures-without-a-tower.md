# E8m. A checkpoint that was saved without its tower answers about pictures
Status: fixed

**Found by:** A separate reading of the vLLM plug-in, by a model.

**How it showed:** A Qwen2-VL without its tower's matrices answered a request with a picture with 200. The start had only warned.

**Cause:** Such a checkpoint serves text rightly, so it was let through. Its tower could have no trap, since vLLM's warm-up runs it.

**Fix:** The start fails unless the engine takes only text (`gaps.py`). vLLM skips most towers whose inputs are turned off, and those lack nothing.
What lies in no layer, such as the embedding of a picture's line break, may then be missing too, or such a checkpoint could not start at all.

**Test:** `test_one_that_was_saved_without_its_tower_does_not_start_for_pictures` in `python/tests/engines/test_gaps.py`, on vLLM 0.32.

**Cost:** A server of such a checkpoint needs `--language-model-only`, even if it is only ever sent text.
