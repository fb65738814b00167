# N9. A slow reader of storage holds up its rack for longer than in 0.2.0
Status: fixed

**Found by** a separate test of the agents, by a model.

**How it showed.** A rack of 16 waited up to 18.6 s. Promise 11 broke in 6 trials of 24, and with 0.2.0 in none.

**Cause.** A head keeps up to 12 reads open, where 0.2.0 kept three. [The last check](../the-last-check.md) has what was tried.

**Fix.** None. Keeping a head from deepening while most of its bytes come from peers was built, and changed nothing in 16 simulated orders: 88 s with chunks of 4 MiB, and 2.8 s with 128 KiB.
So the simulator does not show the depth. Its test fails because one chunk of 4 MiB takes that reader 84 s, which is [P23](P23-slow-reader-of-storage.md): in one domain, promise 5 forbids the second read that promise 11 needs.

**Test.** `a_slow_reader_holds_up_nobody_in_a_rack_of_sixteen`, expected to fail.

**Tried, and not kept** ([patch](../overdue-heads.patch)). The planner takes a head for failed once all that is left of its grant has taken 5 s, and twenty times what its mates' reads take.
The outside check's promise 11 then held in all six trials, on the three seeds on which it had broken in three, and so did simulated chunks of up to 1 MiB.
But a head at 2% with 19 small reads open had them made again, in `a_slow_heads_ranges_are_stolen_and_no_chunk_is_read_twice`. Most of that wait was its own queue, which promise 5 says not to count.
Dividing the wait by the reads in flight would keep the promise, and lose the cure. The simulated case of 4 MiB cannot pass either way, since twenty times its usual is 17 s.

## Partly fixed

A head has many reads open because it was quick a moment ago. If it now gets under a twenty-fifth of that, its way to storage has fallen, which is a failure whatever its queue. [The journal](../overdue-reads.md) has the rule and its runs.
`a_reader_whose_way_to_storage_falls_holds_up_nobody_in_a_fleet_of_one_rack` fails without it. A head that was never twenty-five times quicker in this load is still waited for.

## Fixed

Reads are [cancelled by rate](../cancelling-by-rate.md), which needs no past and replaces the rule above. The test passes. A reader at a twentieth or more is what is left of P23.
