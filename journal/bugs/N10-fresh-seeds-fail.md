# N10. Nine of 30,000 fresh simulator seeds fail
Status: open

**Found by** a separate test of the agents, by a model.

**How it showed.** Two stall for a minute, three stay busy, and four move chunks twice.

| seed | cause | rule now, in `plan/roster/roll_call.rs` | failing orders, before and after |
| --- | --- | --- | --- |
| `region` 91001351 | A planner that cannot call heard its idle mates on other versions' lines. So they were never silent, never joined, and nothing was granted. | One whose kernel no call has reached for 15 s is excused. | 24 and 0 of 24 |
| `delayed` 91001346, 91000226 | An incumbent gave up after 10 s without members who were a second away. It and its senior then took turns for good. | It allows for their distance. | 10 and 0; 5 and 0 of 24 |
| `delayed` 91000155, 91001748 | A loader planned for itself, and read everything, before the first round trip of 1.4 s had ended. | A planner that has reached nobody waits 2 s. If all that it has reached are far, so are the rest taken to be. | each 24 of 24, and 0 of 16 |
| `delayed` 91000016 | The same, but only some nodes are far. Four planners each read a copy. | None. It is now a test of [R9](R9-wasted-work.md). | all |
| `delayed` 91000624, 91001321 | A far member's summons outlasts the dismissal, and its joining wakes a planner again. No load waits. | None. The two rules above did not help. | 3 and 4 of 24; each 3 of 16 |
| `tenth` 91000032 | Not traced. It reads a chunk twice. | None. | none of the first 24, before |

**Test.** The last three of `testing/sim/tests/sim/seeds.rs`. `stays_busy_among_far_nodes` and `reads_a_chunk_twice_for_a_cause_that_is_not_traced` are expected to fail.

**Cost.** A node that can reach no peer at all begins to read storage up to 1.6 s later.
