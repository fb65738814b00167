# D10c. A Python reader of ranges that locks its memory takes the tier past its cap
Status: fixed

**Found by.** A separate test of a node's fixes, by a model.

**How it showed.** A server opened 1 kB of a file of 100 MiB, and called `mlockall`. A tier with a cap of 20 MB held all of the file for up to 2 s.

**Cause.** The fix of [C5b](C5b-changed-range-with-no-agent.md) bred it. Its mapping of the whole file was readable, so the kernel filled the holes.

**Fix.** That mapping is unreadable. The last look opens only the chunks that it hashes, which are loaded. That bred [C5g](C5g-many-ranges-are-not-hashed.md).
The Rust client has had the same mistake for longer: [D10d](D10d-rust-reader-locks-its-holes.md).

**Since 0.4.0** [ranges are copies](../immutable-from-the-first-reader.md), so that fix and its test have gone. `test_a_client_of_the_socket_gets_its_ranges_and_no_hole` and `a_later_change_does_not_reach_a_reader_of_ranges` stand in their place.
