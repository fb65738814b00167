# W17. A bit that flips in memory reaches readers until a peer or the scrub meets it
Status: open

**Narrowed in 0.3.0.** Once the rot is met, [its readers are ended](../spoilt-readers.md), as `the_scrub_tells_the_readers_of_a_bit_that_has_flipped_and_none_that_comes_later` tests. A flip that nobody has met still reaches readers.

**How it showed.** A byte changes with no write to its file, and the next reader gets it.

**Cause.** Memory that nobody has written is not hashed again for each reader.

**Why it stays.** No software can close this: a reader maps the pages itself, and a bit can flip after any check, or in the reader's own
copy. Hashing for each reader would only narrow the window. At [the rate that we measured](W6-write-while-agent-is-down.md) that takes about
55 s for 640 GB on 8 cores, at every start of every server, where a restart is promised to take seconds. The scrub bounds how long a flip
lasts (`--scrub-every`), and ECC memory corrects it.

**Test.** `crates/cache/src/tests/rot.rs::a_bit_that_flips_in_memory_reaches_no_reader`, which is expected to fail.

**Review.** Only read, by two people. The argument holds: no check can come after the reader's own last read. While a file with such a bit is fetched again, a running reader finds it missing (W1a).
