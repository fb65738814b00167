# C5g. A Python reader of many ranges succeeds on changed bytes
Status: fixed

**Found by.** A separate test of the clients, by a model.

**How it showed.** A reader had 25,000 ranges in separate chunks, its agent was down, and root wrote to the last. It exited with 0. With 10,000 ranges it exited with 65.

**Cause.** The fix of [D10c](D10c-python-reader-locks-its-holes.md) bred it. Each chunk that was hashed stayed readable, and so split the mapping, until the kernel refused. The look then ended with no verdict.

**Fix.** A chunk is closed again once it is sent. One that cannot be opened fails the reader.

**Since 0.4.0** [ranges are copies](../immutable-from-the-first-reader.md), so that fix and its test have gone. `test_a_client_of_the_socket_gets_its_ranges_and_no_hole` and `a_later_change_does_not_reach_a_reader_of_ranges` stand in their place.
