# P14a. A chunk whose first byte is late is read twice
Status: open

**How it showed.** A store that answers a probe at once, and a read only after 8 s, is asked for that chunk again. Promise 5 does
not count that as a failure.

**Cause.** A late answer looks exactly like a connection that has died in silence, which must be replaced for promise 4.

**Fix.** None. To wait longer only moves the limit, and stalls every node that needs the chunk. The limit doubles with each such
read and is learnt from a late answer (P14), so only an agent's first few reads are repeated.

**Test.** `python/tests/sources/test_odd_stores.py::test_a_read_whose_first_byte_is_late_is_not_made_twice`, which is expected to
fail.

**Cost.** None.

**Review.** Only read. No fix is possible: a server that will answer late and one that never will, such as a proxy with a stuck worker, send the same packets until then. Promise 4 needs the second asked again after some time, and the first may be later than that.
