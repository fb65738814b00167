# C20. Clients of 55530738 cannot load ranges from a newer agent
Status: fixed

**Found by** a separate test of upgrades, by a model.

**How it showed.** `chainload.open(ranges=...)` failed with "unknown variant `open`".

**Cause.** 17dc3f97 renamed that documented request.

**Fix.** It has its name and its paragraph again.

**Test.** `python/tests/test_parts.py::test_a_client_of_the_socket_is_given_a_descriptor_by_open`.

**Cost.** None.
