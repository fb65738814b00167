# S7a. Costly ticks starved an honest fleet's messages, and cheap ones were free
Status: fixed

**How it showed.** The first came with S7's fix. Of 2,400 stand-ins for honest members at one address, a planner hung up on 1,696.
That was a build without link-time optimisation, whose ticks cost twice as much. And 8,000 silent connections about 250 made-up versions took 98% of the thread.
**Cause.** A tick of over 5 ms was charged like a message, so ticks alone could use up an address's half. Its messages then waited,
while the ticks went on and found it silent. Shorter ticks were charged to nobody.
**Fix.** Ticks have an account of their own, that of whoever called first, and are paid for by coming less often. The node sees that as
its own lag, and allows for it. Short ticks of a version that is loading here stay free.
**Test.** `crates/cli/tests/cluster/greedy_peer/kept.rs::costly_ticks_take_a_share_of_the_thread_and_hold_up_no_message`, which fails if a session ignores the
account: ticks then take 0.99 of a whole agent's thread, against 0.23. By hand, such a build now hangs
up on none of the 2,400, though it still suspects some. A full release build suspects none. And 4,000 silent connections take 50% of the thread, against 73%.
**Cost.** A planner whose tick takes over 12 ms ticks less often than every 50 ms.
**Review.** The new test drives a session through the account. Up to 4,000 followers and domains at one address left a real agent answering within 0.2 s. The 2,400 stand-ins were not run again.
