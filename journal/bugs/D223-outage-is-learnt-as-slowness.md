# D223. A mount that had hung once stalled its rack the next time
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** One node's mount hung for 110 s, which cost its rack 13 s. When it hung again, the healthy nodes waited 132 s.

**Cause.** The watchdog took the length of the outage for the mount's usual pace, and then waited twice as long for every call.

**Fix.** An outage makes slow only the calls that began before it ended. So a slow call earns patience only if it began within 24 s of another slow call's return.
Patience beyond 12 s lapses 384 s after the last slow call (`crates/watchdog/src/pace.rs`). Only capping each lesson was rejected: one outage would still have doubled the wait.

**Test.** `a_device_that_has_hung_once_is_given_up_on_as_soon_the_next_time` and `only_slow_calls_in_a_row_earn_patience_and_that_lapses`.

**Cost.** A mount that is always slow has two rounds of calls given up, not one, before it is waited for, and again after each long idle spell.
Two hangs less than 24 s apart look like such a mount, so a third within 384 s is waited for longer.
With opens of 8, 15, 25 and 40 s, a lone node loads 2 MB in 35, 76, 127 and about 200 s, where 0.4.0 took 26, 47, 75 and 120 s.
That was accepted: it delays the first load from a very slow mount, whereas the bug stalled a rack of healthy nodes.
