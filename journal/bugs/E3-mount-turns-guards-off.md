# E3. Behind a mount, the plug-in's guards are off
Status: fixed

**Found by:** A separate test of the clients and the vLLM plug-in, by a model.

**How it showed:** With the version bound at another path, a checkpoint without `k_proj` was served, and so was a mix of two versions.

**Cause:** The plug-in knew a version by the digest in its real path, which does not see through a mount.

**Fix:** It also reads the mount's root in `/proc/self/mountinfo`, or a gate's source.

**Test:** `test_a_version_is_known_behind_a_mount` in `python/tests/test_vllm_hooks.py`, and a real start in
`python/tests/engines/test_one_version.py`.

**Cost:** None.
