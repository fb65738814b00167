# R7d. A domain went alone because its own chunks filled its uplink
Status: fixed

**How it showed.** Behind an uplink of 62 kB/s with a queue of 8 s, a domain took others for faulty, and read chunks again: `tenth` 20006315 and 5004847.
[R7c](R7c-lost-packets-taken-for-errors.md) had made that worse. In 100 orders of messages, the second fleet broke promise 5 in none at 58ed6a6, and in 18 after it.
**Cause.** Calls to new exits timed out in the queue, and no chunk had landed for 8 s. A member does not count such a wait while a chunk is slowly coming, but its planner did.
**Fix.** Nor does the planner, while any member has a fetch from outside that has outlived the limit on stalls (`plan/domain.rs`). Of those 100 orders, none now breaks promise 5 or wastes reads.
**Test.** `testing/sim/tests/sim/seeds.rs::a_domain_does_not_go_alone_while_its_own_chunks_fill_its_uplink`, which fails without the fix.
**Cost.** That fleet's slowest load takes about 650 s, where it took 600. A domain that really is cut off goes alone only 8 s after its last slow fetch or read has ended.
A planner sees only its own version's fetches, so a queue of another's is still [R7](R7-silence-by-line.md).

**Review.** **It caused [P12e](P12e-crawling-member-keeps-a-domain-waiting.md), since fixed:** the last slow fetch could be minutes away, if a member's link has fallen. Its test fails without the fix.
In 30 orders of messages, `tenth` 5004847 broke a rule in 5 without the fixes of 2e9cb9e and 53ae392, and in none with them. But 20006315 is not cured: 4 of 30 fail either way, one by going alone and reading a chunk twice,
and three by a minute without a chunk. Both fleets still have false proofs in most orders. All this was in the simulator.

**Later.** Seed 5004847 of `tenth` still read a chunk twice in 6 of 96 orders, though in none of the 32 that its test plays. A rack went alone a second after its own slow read had ended,
for calls that had timed out behind that read. It now waits 20 s after such a read before it acts on those. None of 64 orders then failed.

**Later still.** The seed failed in 2 of 96 orders, one of them among its test's 32, once messages had changed. A rack took the domain before it for silent just after a chunk had crawled through its own uplink.
The 20 s of grace after such a chunk now cover that reason for going alone too. 1 of 128 orders still fails, on a false proof of silence with no secession.

**And again.** That order came among the 32 when messages changed. A rack's own node planned for the fleet, could not hear the others through the rack's queue, and let it read again a chunk that it had given up.
The same 20 s now cover that proof too (`Account::confirm`). Two other orders of 128 still fail: one reads a chunk twice after going alone, and one wastes reads. They are [R7](R7-silence-by-line.md).
