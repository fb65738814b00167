# S8d. Hostile upstreams made a load keep a copy of its version outside the tiers
Status: fixed

**How it showed.** A member planned a load, and named 250 of its own addresses. Each sent a wrong chunk, and then all but the end of its second try. The agent's own memory passed 1 GB in 9 s.
**Cause.** [W8d](W8d-peer-blamed-for-roots-write.md) gave each stream a buffer for second tries, and nothing bounded their sum. By reading, a load into the disk tier had always done so.
**Fix.** All such buffers share 512 MiB, and a stream waits for its turn. The same attack stays at 564 MB. They now share [one budget](../memory-limits.md) with other buffers.
**Test.** `crates/relay/src/tests/scribbles.rs::a_second_try_waits_while_others_have_all_the_buffers`, which fails without the fix. The disk tier's case was not attacked.
**Cost.** While such an attack lasts, other second tries and loads to disk wait, and then read storage. A chunk counts for 16 MiB at most, so larger ones take more.
Chunks of up to 512 KiB are gathered outside the tiers too, and only the allowance of streams bounds those.
**Review.** The test fails without the fix. A fetch into the disk tier also waited while others had all the buffers, and then landed. The attack itself was not run again.
