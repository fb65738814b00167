# W8d. Root's write into an arriving chunk was held against the peer that sent it
Status: fixed

**How it showed.** Found by reading, beside [W8c](W8c-storage-blamed-for-roots-write.md). While root wrote into its filling files, a real agent said up to 23 times in one load that a sound peer had sent a bad chunk.
With storage for a source, progress said "waiting for storage, which is failing". No wrong byte reached a reader.

**Cause.** A large chunk is received straight into its file, and hashed there, so no other copy shows what its source sent.

**Fix.** After a mismatch there, the same peer or storage is asked once more, into a buffer that is hashed before it is copied to the file. Only a mismatch in that counts against the source.
A lender is not asked again, as it would read storage with no grant. It is not named or reported either: that read has merely failed.

**Test.** `crates/relay/src/tests/scribbles.rs`, whose two tests fail without the fix, and `crates/cache/src/tests/scribbles.rs::a_second_try_is_out_of_roots_reach_until_it_is_verified`.
They replace the test that was expected to fail, which could not see the relay. On real agents, root's writes, mappings and cuts spoilt 517 chunks in 12 loads, and nobody was blamed. A holder that had really rotted was still blamed and told.

**Cost.** A peer with bad memory sends each wrong chunk of over 512 KiB twice before it is passed over, and is not passed over for one that is right the second time. `corrupt_chunks_total` counts every mismatch, whoever caused it.

**Review.** The relay's two tests fail without the second try. On real agents root spoilt 408 arriving chunks in three loads, and nobody was blamed. A peer that lied twice was blamed each time, and asked no third time.
One that hung up on the second request counts as stalled, and is not told of rot; the load left it and ended. Only a peer is asked again, so promise 5 is untouched (read). The buffers had no bound: [S8d](S8d-buffers-outside-the-tiers.md).
