# P15a. A place that was down hid the others
Status: fixed

**How it showed.** A version's registry answered 503. The operator published a copy in the store, as sources.md says. The waiting servers, and new ones on their nodes, were still waiting after 330 s.
**Found by** a separate review of the clients, on real processes.
**Cause.** A load looked for other places only after wrong bytes or a permanent error.
**Fix.** It also does after 10 s without a good read, and then every 10 s. The copy must have the same name, as sources.md says.
**Test.** `python/tests/sources/test_hub.py::test_a_copy_in_the_store_rescues_a_load_that_waits_for_the_hub`.
**Cost.** In an outage, each reader asks for the record and its notes every 10 s.
**Review,** by a separate review. A copy in the store rescued waiting servers, on one node and on three, from a registry that answered 503 or 429, dropped the connection or cut its answers, within 7 s. From one that hung or stalled it took up to 36 s.
