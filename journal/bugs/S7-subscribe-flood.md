# S7. A flood of `Subscribe` starved every load
Status: fixed

**How it showed.** 32 connections repeated a message of 20 bytes, for a version of 160,000 chunks. `/healthz` took 4 s, and a load
of 8 MB never began.
**Found by** the first reviews, of fe1f93d.
**Cause.** Each message walks all the held chunks, nothing counted that work, and a session handled 256 without yielding.
**Fix.** A session times the work that each message sets off, by its thread's CPU clock, and charges it to the sender's address.
Ticks are [paid for apart](S7a-ticks-starve-messages.md). An address that has had half of the thread waits, in order, while
others go ahead. A session yields every 5 ms. See `relay/src/session/hearing.rs`.
**Test.** `crates/cli/tests/cluster/greedy_peer/costly.rs::a_flood_of_subscriptions_leaves_time_for_other_loads`, which fails
without the fix: the flood takes 0.98 of the thread, against 0.55. `/healthz` now takes 18 ms. The first reproduction speaks
protocol 4; it says "fixed" once its greeting is that of 6.
**Cost.** Two readings of the CPU clock for each turn, and one for each message. A test fleet at one address gets half of its
planner's thread.
**Review.** The first reproduction says "fixed". Many cheap ticks, and an honest fleet at one address, found S7a. With that fixed,
a planner of 400 or 2,400 stand-ins takes no more CPU than before S7, and judges none.
