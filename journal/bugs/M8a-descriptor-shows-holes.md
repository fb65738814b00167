# M8a. A descriptor for ranges shows other bytes too
Status: fixed

**Found by** a separate reading of the manual against the promises, by a model.

**How it showed.** A client of the socket that loads ranges and sends `open` gets a descriptor of the whole file. Beyond its ranges it reads zeros, or bytes that are not yet verified. That breaks promises 1 and 56. Our Python and Rust clients read only their ranges.

**Cause.** A descriptor of a tmpfs file cannot be limited to a range.

**Tried.** Each way to restrict such a descriptor, on a file of 32 MiB with 99 bytes written: a read-only mount, the immutable flag, and a `memfd` with its four seals. A hole read as zeros in all three.
So a sealed copy of the ranges would double their memory, and cure nothing.

`open` promises the agent's own pages, at their offsets in the file, and no descriptor of a tmpfs can give those and fail elsewhere. Nor can a gate's passthrough, which sees no read.
What is left gives up the point of `open`: to load the whole file, or to have a gate serve each read, which caches a second copy. `read` is safe.

**Fixed.** `open` now gives only whole files, and ranges are copied by `read` ([the decision](../immutable-from-the-first-reader.md)). No reader can reach a tier's holes.

**Test.** `test_a_client_of_the_socket_gets_its_ranges_and_no_hole`, and `a_later_change_does_not_reach_a_reader_of_ranges`.
