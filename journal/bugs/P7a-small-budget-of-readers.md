# P7a. With a small `--storage-readers`, more than twice that many nodes read storage at once
Status: fixed

**How it showed.** Nothing checked this promise, so the simulator was made to count who is reading. With no fault, six racks of eight
that start together peaked at 4 readers on a budget of 1, 5 on 2, 10 on 4, and 18 on 8. It has not been tried with real agents.
**Cause.** A permit moves to another domain while its old holder's reads are in flight, and could move several times in one round of reads.
**Fix.** The fleet's planner counts the readers that each domain has lost, until that domain is done with the grant that it had then.
It puts off a move that would make those more than the budget (`crates/chain/src/plan/grants/handover.rs`). The same racks now peak at 2, 4, 8 and 16.
A domain that is slow or silent is not waited for, and no move is put off while storage is failing some domain: that one may need new lenders to finish
its grant, and without this exception 8 of 1,500 seeds of `views` failed. So the cap can still be passed during a failure, as it can by a starved load.
**Test.** `testing/sim/tests/sim/budget.rs::a_mass_start_stays_within_twice_a_small_budget`, which failed before the fix.
**Cost.** In a mass start, a domain may get its permit a grant later, which is a second or two.

**Review.** Read for a permit that never comes back: a move waits only while its old holder is sound and has a grant to finish. Its test is stricter than the old one. Not tried on real agents.
