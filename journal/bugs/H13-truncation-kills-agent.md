# H13. Cutting short a file that was being filled killed the agent
Status: fixed

**How it showed.** The agent died of SIGBUS.

**Found by** the first reviews, of fe1f93d.

**Cause.** Large chunks are received through a mapping, on the assumption that its file never shrinks.

**Fix.** A handler for SIGBUS puts a spare page under any such mapping, and leaves other faults to the handler before it. The file gets its
size back. The cut has fired its watch, so it is hashed, and what was lost is fetched again.

**Test.** `crates/cache/src/tests/mishaps.rs::a_file_that_is_cut_short_under_the_agents_mapping_is_fetched_again`, which fails without the
fix.

**Cost.** Beyond 4,096 files mapped at once, chunks are copied instead.

**Review.** Files cut at random moments under mapped chunks never killed the agent, but a cut through `/proc` went unnoticed: W8a. Nor did 46 more cuts through `/proc` kill it.
