# C20. Clients of 55530738 cannot load ranges from a newer agent
Status: fixed

**Found by** a separate test of upgrades, by a model.

**How it showed.** `chainload.open(ranges=...)` failed with "unknown variant `open`".

**Cause.** 17dc3f97 renamed that documented request.

**Fix.** It has its name and its paragraph again.

**Since 0.4.0** [ranges are copies](../immutable-from-the-first-reader.md), so that fix and its test have gone. `test_a_client_of_the_socket_gets_its_ranges_and_no_hole` and `a_later_change_does_not_reach_a_reader_of_ranges` stand in their place.

**Cost.** None.
