# E2. Ranks serve two versions behind one endpoint
Status: fixed

**Found by:** A separate test of the clients and the vLLM plug-in, by a model.

**How it showed:** A tag moved between the starts of two data-parallel nodes. One question got either version's answer, 28 and 32 times in 60.

**Cause:** Ranks compared versions within torch's group, and each data-parallel engine of a dense model has its own. A rank that followed a tag, or
lacked the plug-in, was not compared at all.

**Fix:** Each engine names its version in its greeting to the front end, which compares them with its own. Within a group, every rank must name one,
and they may differ only if all follow a tag. A rank that names none ends the start.

**Test:** `python/tests/engines/test_one_version.py`. Ray was not run.

**Cost:** A replica with a rank that lacks the plug-in, or reads a copy of the files, now needs `CHAINLOAD_ALLOW_UNCHECKED=1`. The first kind is
waited for, for two minutes.
