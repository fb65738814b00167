# S6. One short message from a member froze an agent for good
Status: fixed

**How it showed.** After a `Join` with a wrong count of chunks, or `Revoke(4294967295)`, the agent spun, served nothing and
ignored SIGTERM.
**Found by** the first reviews, of fe1f93d.
**Cause.** A node's two planners passed a grant back and forth inside `poll_action`, where no time passes.
**Fix.** A planner takes the count from its own manifest. A domain owes no more than it has granted, and does not ask again in the
tick in which it returns a grant. Behind those, one event sets off at most 100 rounds, and the fuzzers fail on any that reaches
that. They are now seeded with wrong counts and huge revocations, and find the loop in their first seconds if the fixes are taken
out.
**Test.** `testing/hostile` `findings::a_wrong_count_of_chunks_neither_spins_a_planner_nor_stalls_its_load` and
`crates/chain/tests/rude_planner.rs::a_planner_that_takes_back_billions_of_chunks_and_hangs_up_leaves_no_loop_behind`, which fail
without the fix. The first reproduction speaks protocol 4; it says "fixed" once its greeting is that of 6.
**Cost.** A domain that returns chunks may ask for more up to 50 ms later. A planner that lacks the manifest can still be told a
wrong count; the load then ends by its backstop.
**Review.** The first reproductions say "fixed", with a new control that the agent can decode their messages. The `fleet` and
`late-lenders` fuzzers found nothing in 90 s. Their changed addresses only let a forger come first.
