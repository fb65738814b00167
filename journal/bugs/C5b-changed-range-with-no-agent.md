# C5b. With no agent, a reader of ranges succeeds on changed bytes
Status: fixed

**Found by.** A reading of the fix of [C5a](C5a-change-with-no-agent.md), by a model.

**How it showed.** The agent is away, root writes to a file of which a reader has only ranges, and the reader's last look passes.

**Cause.** The reader hashes only the files in its folder. Those of its ranges are not there.

**Fix.** The agent loads whole chunks, and a mapping needs no descriptor. So each client keeps all of a range's file mapped, and hashes the chunks that its ranges touch.
Python has no BLAKE3, so its hasher asks it for each chunk. A file that has been cut off fails the look, and raises no SIGBUS: Python lets only the kernel read the mapping, and Rust asks the kernel first, from Linux 5.14 on.

**Since 0.4.0** [ranges are copies](../immutable-from-the-first-reader.md), so that fix and its test have gone. `test_a_client_of_the_socket_gets_its_ranges_and_no_hole` and `a_later_change_does_not_reach_a_reader_of_ranges` stand in their place.

**Cost.** With no agent, a reader of ranges hashes them as it ends, on one core. Python has one more mapping for each file.
