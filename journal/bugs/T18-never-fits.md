# T18. A set that fitted, even one in memory, was refused as never fitting
Status: fixed

**How it showed.** Found by reading. 22 versions, all whole in memory on a tight node, were refused with 73 when asked for together.

**Cause.** A cached set went through the bounded search for a placement too, and a search that gave up was reported as a proof.

**Fix.** A set that is all there is admitted without a search. "Can never fit" needs a finished search, or a count of bytes or files that rules it out.
A search that gave up says so, names the room that would do, and exits with 1. [T18a](T18a-tight-fit.md) is what remains.

**Test.** `crates/cache/src/tests/places.rs::a_set_that_is_in_memory_is_admitted_…` and `what_would_fit_is_never_said_to_never_fit`. Both fail without the fix.
The property test of large sets in `together.rs` demanded the old refusal. It now demands admission when all is in memory, and the bare node's answer otherwise.

**Cost.** A new cause for exit code 1.

**Review.** 24 random sets of 5 to 24 versions, with both caps cut to exactly what they took, were all admitted. An empty node with those caps loaded 12, and refused 12 with 1 (T18a) and none with 73. The old binary said 73 to 29 of 46. The changed property test is as strict: it also tells a search that gave up from a proof.
