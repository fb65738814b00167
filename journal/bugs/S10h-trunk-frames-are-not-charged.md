# S10h. A trunk's own frames are not charged to their sender
Status: open

**How it showed.** In the review of [trunks](../trunks.md), a peer with the secret flooded 32 of them, in seven ways. A debug build on a busy machine kept to 98 MB and 51 descriptors, and served the right bytes, but two small loads took 4 to 42 s.
**Cause.** Only what a session hears is charged. Checks, and pieces that are empty or for no line, never reach one. Reading pauses after 1,024 frames, but for each trunk, and not for each address.
**Not tried.** Timing `Trunk::listen` as `Payer` times serving, on an account of its own. A rest would hold up every version's heartbeats, so it needs a trial on a starved planner first.
**Test.** `crates/relay/src/tests/trunks.rs::an_address_that_has_had_its_time_is_not_answered_on_a_trunk`, which is expected to fail.
**Cost.** None.
