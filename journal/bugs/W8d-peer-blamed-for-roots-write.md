# W8d. Root's write into an arriving chunk is held against the peer that sent it
Status: open

**How it showed.** Found by reading, beside [W8c](W8c-storage-blamed-for-roots-write.md). The test shows the mismatch. By reading, the relay then logs that a peer sent a bad chunk, counts
that, and may go round the peer. With storage for a source, progress says "waiting for storage, which is failing" while root writes, which was seen. No wrong byte reaches a reader.

**Cause.** A peer's bytes are received straight into the file, and hashed there, so no other copy shows what it sent.

**Still open.** No fix was tried. Receiving into a private buffer would copy every byte once more. Asking again into a buffer, after a mismatch, would not.

**Test.** `crates/cache/src/tests/scribbles.rs::a_peer_is_not_blamed`, which is expected to fail.
