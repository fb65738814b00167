# W17. A bit that flips in memory reaches readers until a peer or the scrub meets it
Status: fixed

**Narrowed in 0.3.0.** Once the rot is met, [its readers are ended](../spoilt-readers.md), as `the_scrub_tells_the_readers_of_a_bit_that_has_flipped_and_none_that_comes_later` tests. A flip that nobody has met still reaches readers.

**How it showed.** A byte changes with no write to its file, and the next reader gets it.

**Cause.** Memory that nobody has written is not hashed again for each reader.

**Why it stays.** No software can close this: a reader maps the pages itself, and a bit can flip after any check, or in the reader's own
copy. Hashing for each reader would only narrow the window. At [the rate that we measured](W6-write-while-agent-is-down.md) that takes about
55 s for 640 GB on 8 cores, at every start of every server, where a restart is promised to take seconds. The scrub bounds how long a flip
lasts (`--scrub-every`), and ECC memory corrects it.

**Tried.** Every look at a finished file hashed it ([the patch](../four-trials-for-readers.patch)). The test below then passed, since its bit flips before the load.
A cached start of 500 MB took 422 to 662 ms instead of 43 to 231 (five of each in turn, in a debug build at a load of 90). That is 0.8 s for each GB, or nine minutes for 640 GB until it is spread over cores.
It was not kept: a server reads those pages for hours afterwards, so the bug would stay.

**Closed as a stated limit, and not prevented.** We trust a node's memory not to flip bits. The scrub stays.

**Test.** The expected failure is retired, and the scrub's test above stays.
