# M100. The count of bytes on the wire wraps
Status: fixed

**Found by** a run on 400 machines: 58 to 131 agents counted under 95% of what they had received, and one 15%. `status` showed random bytes as compressed, and the link's meter uses the same count.

**Cause.** Progress on a record that is not yet whole was measured as the growth of the unopened bytes. Those shrink when a chunk's key is opened and nothing has followed it. The difference wrapped, and the stream then took later bytes for ones that it had already counted. A debug build panicked there.

**Fix.** It is measured by the bytes taken from the socket, which never fall.

**Test.** `every_byte_is_counted_when_a_stream_pauses_after_a_key`, in `crates/hop/tests/relaying.rs`.

**Cost.** None.
