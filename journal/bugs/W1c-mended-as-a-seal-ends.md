# W1c. A reader could be given a version one of whose files did not open yet
Status: fixed

**How it showed.** Found by reading, and shown by holding up the agent's threads. A reader's seal found a rotten chunk, and another load fetched it
before that reader was answered. The reader was then served, while the mended file still waited to be hashed, and its name led nowhere.

**Cause.** A seal that found rot was told from one that succeeded only by whether chunks were missing afterwards.

**Fix.** A seal succeeds only if every file is also in its place. Otherwise it is repeated.

**Test.** `crates/cache/src/tests/last_look.rs::a_file_that_is_mended_as_a_seal_ends_is_not_handed_over_before_it_opens`, which fails without the fix.

**Cost.** None.

**Review.** 150 readers began, five at a time, within 40 ms of a write to a file. Each opened every file and got the right bytes. The agent's threads were not held up.

**Second review.** The test, which stops a seal at that very moment, failed with the fix taken out. Some 4,500 Python readers, over 200 restarts of their agent, each found every file that they opened, and right.
