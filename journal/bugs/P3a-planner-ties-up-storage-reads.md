# P3a. One plan could stop a load for good, even after its planner had gone
Status: fixed

**How it showed.** A member became the planner of a real agent's load, capped its reads at a byte a second, granted it chunks and hung up. The load said "`--max-storage-rate` holds back", and would have for 48 days after one chunk of 4 MiB.
In a test of the state machine, lenders that never ended their reads stopped a load too.
**Cause.** A read was paid for at the cap of its time, and the backstop waited for that debt. It also waited for room among all reads, which lenders could fill.
**Fix.** The last read is paid for at today's cap. A load whose backstop has run out may read at its own agent's cap, divided by `--storage-readers`. The backstop counts only the load's own reads.
**Test.** `crates/chain/tests/stalling_planner.rs`, three of whose tests fail without the fix, and `crates/cli/tests/cluster/greedy_peer/planner.rs::a_cap_of_a_byte_a_second_ends_with_the_planner_that_set_it`, which does too.
**Cost.** An agent that was not given the fleet's `--max-storage-rate` ignores it after four minutes without a chunk. Give the flag to all. A planner that stays still delays a load by up to 330 s, and see [P3b](P3b-fed-drop-by-drop.md).
**Review.** All four tests fail without the fix. In the state machine, loads also ended within 313 s under a cap of 0, a new tiny cap each second, ever new lenders, and grants that were revoked at once.
