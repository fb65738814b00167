# P12d. A chunk lay unread for minutes with a head that was far behind
Status: fixed

**How it showed.** In `delayed` 20004533, with no fault at all, the whole fleet waited 225 s for one chunk. It had been granted to a domain that was 990 ms away.
**Cause.** A head reads nothing while it is far behind its chain, and counts on being robbed. But the only thief had once been as far behind, and its rate was still that of then.
**Fix.** An idle thief takes at least one chunk from a reader that has read none of its grant for 7 s (`plan/grants/table.rs`). As ever, a read that has begun stays where it is.
**Test.** `table.rs::a_chunk_that_lies_unread_is_stolen_even_by_one_who_was_once_as_slow`, and that seed in `testing/sim/tests/sim/seeds.rs`, which fail without the fix.
**Cost.** None seen.

**Review.** Both tests fail without the fix. That fleet stalled in 3 of 30 other orders of messages without the fixes of 2e9cb9e and 53ae392, and in none of 28 with them. No other relative was made.
900 fresh `delayed` seeds pass, as they do at 58ed6a6, and take as long. Nothing was run on real agents.
