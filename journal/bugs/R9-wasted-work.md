# R9. Far fleets read what peers hold and cross an uplink twice, and planners can flood their peers
Status: partly fixed

**How it showed.** The simulator excused `delayed` fleets from two rules, and small chunks from its limit on messages. Without
that, 8 and 26 of 1,000 seeds failed.
**Cause.** Far domains were judged slow, so that others read what they held. Each small chunk had an offer of its own.
**Fix.** A domain whose chunks come as soon as distance allows is not named as slow, and offers are batched beyond 250 a tick.
Both excuses are gone, as is the longer time that far fleets had to go idle. The flood of offers is cured. **Still open:** 6 of
the first 1,000 `delayed` seeds waste work, and 27 of 2,000 fresh ones, so we have not shown that to be any better. Also, a narrow
site can take chunks in twice, and a fleet planner that loses etcd can send a burst of summonses. Waiting before a roll call would
end that burst, and slow every cold load.
**Test.** `testing/sim/tests/sim/seeds.rs::a_thousand_random_fleets_keep_the_promises` fails without the batching. Its check of
`delayed` for waste, and `no_seed_wastes_work`, are expected to fail.
**Cost.** None.

**Review.** No family's draw has changed, and no seed was dropped. The limits on messages and on going idle are stricter. Waste in `delayed` is still let through as a known issue, but now in at most 10 of each 250 seeds.
