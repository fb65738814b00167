# N10. Nine of 30,000 fresh simulator seeds fail
Status: fixed

**Found by** a separate test of the agents, by a model.

**How it showed.** Two stall for a minute, three stay busy, and four move chunks twice.

| seed | cause | rule now, in `plan/roster/roll_call.rs` | failing orders, before and after |
| --- | --- | --- | --- |
| `region` 91001351 | A planner that cannot call heard its idle mates on other versions' lines. So they were never silent, never joined, and nothing was granted. | One whose kernel no call has reached for 15 s is excused. | 24 and 0 of 24 |
| `delayed` 91001346, 91000226 | An incumbent gave up after 10 s without members who were a second away. It and its senior then took turns for good. | It allows for their distance. | 10 and 0; 5 and 0 of 24 |
| `delayed` 91000155, 91001748 | A loader planned for itself, and read everything, before the first round trip of 1.4 s had ended. | A planner that has reached nobody waits 2 s. If all that it has reached are far, so are the rest taken to be. | each 24 of 24, and 0 of 16 |
| `delayed` 91000016 | The same, but only some nodes are far. Four planners each read a copy. | None. It is now a test of [R9](R9-wasted-work.md). | all |
| `delayed` 91000624, 91001321 | A far member's summons outlasts the dismissal, and its joining wakes a planner again. No load waits. | For the second, a member that stays on after a dismissal starts no roll call (`talk/follower.rs`). For the first, see below. | second: 14 of 100, and 0 of 200 |
| `tenth` 91000032 | A link at a tenth, which three versions share, is judged to have fallen for 0.7 s. | None. It is now a test of [R1](R1-false-fall.md). | 5 of 200 |

**Kept at the second try.** A bystander goes idle if its summons has already been hung up. That took 91000624 from 7 failures in 100 orders to none in 200.
It was first dropped, since it changes the order of messages in `parts` 357, one of the suite's seeds, which broke promise 3 in 56 of 100 orders even without it: a part is told that it can never fit beside its own pin.
That was the judge's mistake. A reader was loading a fourth file of 3.75 MB into the pinned copy, so three others could not fit in 13.75 MB.
The cache counted all of it, since its chunks touched each huge page, and the judge only the chunks that had landed. It now counts what readers are loading too. With the rule, 91000624 now fails in none of 400 orders, from 39.

With it, the attempt at N11, and the fixes of 91001321, R10c, N8b and N8f, 6,000 fresh seeds (400 of each family, from 95,000,000) were played as without them. The mean wait was 14.3 s in both. One seed took over 10 s longer, and three that much less.
The same two had a false proof, and the same two broke a promise: `sited` 95000177 went a minute without a chunk, and `parts` 95000227 neither started nor refused a reader. The first was not traced, and the second is [D24](D24-prefetch-returns-beside-a-reader.md).

**Test.** The last three of `testing/sim/tests/sim/seeds.rs`, and `stays_busy_among_far_nodes` there.

**Cost.** A node that can reach no peer at all begins to read storage up to 1.6 s later.

**Later.** `sited` 95000177 passes since a starving load [asks its planner](../a-deadline-and-one-way-calls.md), and its test is strict.
