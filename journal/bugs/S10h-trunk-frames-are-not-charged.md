# S10h. A trunk's own frames are not charged to their sender
Status: fixed

The last section has the fix. The rest is from before it.

**How it showed.** In the review of [trunks](../trunks.md), a peer with the secret flooded 32 of them, in seven ways. A debug build on a busy machine kept to 98 MB and 51 descriptors, and served the right bytes, but two small loads took 4 to 42 s.
**Cause.** Only what a session hears is charged. Checks, and pieces that are empty or for no line, never reach one. Reading pauses after 1,024 frames, but for each trunk, and not for each address.
**Not tried.** Timing `Trunk::listen` as `Payer` times serving, on an account of its own. A rest would hold up every version's heartbeats, so it needs a trial on a starved planner first.
**Test.** `crates/relay/src/tests/trunks.rs::an_address_that_has_had_its_time_is_not_answered_on_a_trunk`, which is expected to fail.
**Cost.** None.

**Fix.** A trunk's work is timed by the thread's own clock, and charged to the account of its address's messages. If that is in debt, the address's trunks go on one at a time, as it has rested.
A trunk rests only where it paused before, after 1,024 frames, and only for the debt of that moment. So a quiet trunk's heartbeats are seldom held up.
The expected failure now passes, and `frames_that_reach_no_session_are_charged_to_their_sender` tests the charge. Neither the first flood nor a starved planner of a region was run again.
It costs two readings of that clock each time that a trunk wakes.
