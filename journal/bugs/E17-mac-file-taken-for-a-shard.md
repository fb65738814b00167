# E17. Python takes a file that macOS left for a shard
Status: fixed

**Found by:** A separate test of the clients, by a model.

**How it showed:** With `._model.safetensors` in a version, `Model.tensors` raised. By reading, every swap of such a version was refused too.

**Cause:** Four places knew a shard by its ending alone.

**Fix:** All ask one function, `is_shard`.

**Test:** `test_a_file_that_macos_left_is_no_shard` in `python/tests/test_following.py`.

**Cost:** None.
