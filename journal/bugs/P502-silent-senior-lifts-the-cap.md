# P502. With `--cross-domain false`, one frozen agent gave each domain the whole cap
Status: fixed

**Found by** a separate test of the core, by a model. 0.4.0 has it too.

**How it showed.** The fleet's oldest agent was frozen or cut off. From 5 s on, four racks read 8.0 MB/s under a `--max-storage-rate` of 2. That breaks promise 20.

**Cause.** Only that agent counted the domains that read, and one that got no count took itself for the only one.

**Fix.** The oldest members of three domains each count, and the highest count goes. The same fleet now reads 2.0 MB/s, in both cases.

**Cost.** Two more connections for each domain that reads under a cap. A domain that hears none of the three still takes the whole cap, so that no load waits for them.

**Test.** `python/tests/sources/test_shared_cap.py::test_domains_go_on_sharing_the_cap_however_long_the_senior_is_paused`.
