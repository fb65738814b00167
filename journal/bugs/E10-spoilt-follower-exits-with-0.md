# E10. A spoilt follower exits with 0
Status: fixed

**Found by:** A separate test of the clients and the vLLM plug-in, by a model.

**How it showed:** A file of the served version was overwritten after a swap. The server ended, and `run` exited with 0.

**Cause:** After a swap only the workers have leases. One was ended, and vLLM exits with 0 when its engine dies.

**Fix:** The front end exits with 65 if its engine has died and a worker's lease says that it was spoilt, and otherwise with 1. A replica's other
nodes exit with 1.

**Test:** `test_a_server_whose_new_version_is_spoilt_exits_with_65` in `python/tests/engines/test_follow.py`. The other nodes' exit was not run.

**Cost:** None.
