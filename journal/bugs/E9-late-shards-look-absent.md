# E9. With no gate, Python's early reader takes late shards for absent
Status: fixed

**Found by:** A separate test of the known issues, by a model.

**How it showed:** A loader looked for shards in `os.path.dirname(model.path / "config.json")`, missed a late one, and exited with 0.

**Cause:** A path waited only for its own file before it became text, and `wait_for` gave a plain path.

**Fix:** With no gate, no path becomes text until the version is whole. A path's own methods, `read` and `tensors` still wait for one file.

**Test:** The tests that begin `test_with_no_gate` in `python/tests/test_early_paths.py`.

**Cost:** With no gate, the built-in `open` of one file waits for all.
