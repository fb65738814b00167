# P12a. One holder that accepted no calls held up its whole domain for over a minute
Status: fixed

**How it showed.** In `uneven` 20001918, and then in plain simulated racks of 16. A node behind a firewall had begun a few seconds before the others.
Their load of 4 s often took 60 to 88 s, and ended only by the backstop.
**Cause.** It takes two accusers to cast a holder out, and only one loader at a time is sent to it. Each went alone as soon as it had accused the holder,
often before telling the planner. So there were never two.
**Fix.** A node tells its planner whom it accuses before it goes alone (`member/mod.rs`), and its word stands for 20 s after it has gone (`plan/roster/verdicts.rs`).
Those loads now take about 19 s, and at most 37. In racks of 6 some still take up to 52 s, since those who have gone alone read at one node's pace.
**Test.** `testing/sim/tests/sim/stalls.rs::a_holder_that_accepts_no_calls_is_cast_out_though_its_accusers_come_one_by_one`, which fails without the fix.
`a_loader_tells_its_planner_of_a_holder_that_lies_before_it_goes_alone`, added after the review, fails without the change to `member/mod.rs`.
**Cost.** Going alone may take one more tick. Two nodes that each cannot reach a third get it cast out for 20 s, even if they find that out 20 s apart.
Going alone also got some loads out of [P12](P12-a-minute-without-a-chunk.md) by luck: the fleet of `lopsided` 21084811 now meets that in 4 of 40 orders of messages, and did in none.

**Review.** Its test fails without either change to `verdicts.rs`, but passes without the one to `member/mod.rs`. In 576 simulated runs beside a holder that lies, is deaf or accepts no calls, on four kinds of link,
2 loads went a minute without a chunk, against 11 with these fixes and their neighbours off. Both had a mate at 25 kB/s. It was not tried on real agents.
