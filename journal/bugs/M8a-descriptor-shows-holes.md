# M8a. A descriptor for ranges shows other bytes too
Status: open

**Found by** a separate reading of the manual against the promises, by a model.

**How it showed.** A client of the socket that loads ranges and sends `open` gets a descriptor of the whole file. Beyond its ranges it reads zeros, or bytes that are not yet verified. That breaks promises 1 and 56. Our Python and Rust clients read only their ranges.

**Cause.** A descriptor of a tmpfs file cannot be limited to a range.

**Tried.** Nothing has been built. A sealed copy of each range would double the memory that `open` exists to save. A descriptor through a gate would be right, but not every node has one. `read` is safe.

**Test.** `test_a_client_of_the_socket_is_given_a_descriptor_by_open` in `python/tests/test_parts.py`, which is expected to fail.
