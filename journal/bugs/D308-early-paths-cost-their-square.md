# D308. With no gate, each use of an early path in Python listed the whole version
Status: fixed

**Found by** a separate test of one node at its limits, by a model.

**How it showed.** After `wait()`, 198 of 1,200 files had been opened in 10 CPU-seconds. All now take 0.11.

**Cause.** A path waits for the whole version before it gives its text, and did not remember that it had.

**Fix.** The version remembers it. A file that is withdrawn later fails to open, as for any reader with no gate.

**Test.** `test_with_no_gate_paths_list_the_version_only_until_it_is_whole`.
