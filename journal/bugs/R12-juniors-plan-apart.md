# R12. If every domain's senior stands aside, the domains may read a copy each
Status: partly fixed

**How it showed.** In the test of a rolling upgrade, at a load of 300, two racks each read the whole version, and exchanged nothing for 20 s. Every load ended, and no rack read a chunk twice.
**Found by** that test.
**Cause.** An agent that has paused for a second stands aside for 20 s, so a junior with no seat plans for its domain. If all who have seats stood aside, that junior took itself for the fleet's planner too,
and no other could find it.
**Fix.** A seat that has paused names that junior, its deputy, to those who knock (`node.rs`). If no seat is ready, the deputies come next, in the order of their seats (`talk/election.rs`).
Two racks of real agents whose seniors paused for 1.3 s read 1.81 to 1.87 copies in three runs before, and 1.00 in three after.
It mends neither [P7b](P7b-no-councillor-in-reach.md), where no seat is in reach, nor [R10c](R10c-old-list-of-seats.md), where nobody stands aside.

Two other rules were tried, and each was played on 30,000 `lopsided` seeds:

| rule | seeds in which healthy nodes took 10 s longer | 10 s less | why it lost |
| --- | --: | --: | --- |
| Follow a seat that stands aside, if we have none | 30 | 12 | One that keeps pausing never ends its roll call. |
| A seat that is jammed names its deputy too | 20 | 28 | Tests of collapsed and of far links failed. A narrower form still took 10.6 s in one, against its 10. They were not traced. |
| As kept | 10 | 16 | |

**Still open.** Seniors that stand aside because their links are jammed name nobody, unless a chunk takes seconds at their best rate. Nor do dead ones, whose seats last until their leases end.
**Test.** `testing/sim/tests/sim/rereads.rs::racks_whose_seniors_have_all_paused_share_one_copy` and the two after it, which fail without the fix.
`racks_whose_seniors_have_all_collapsed_share_one_copy` is expected to fail.
**Cost.** A deputy is named by a `Summon` on a line that is open already, which earlier builds of this protocol ignore. No message's definition changes.
A deputy has no seat, so its roll call may use the proof of R10c, and log a follower as silent that is not. A pause has come first, which is a failure.
**Review,** by a separate review. On two to four racks of real agents whose seniors paused, about 20 runs read 1.00 copies (1.8 to 2.0 before), with deputies that were idle, died, restarted, paused or froze; seniors that died after naming one gave 1.56, which is listed as open. Four mixes with the earlier build loaded correctly and read 1.83 copies, as the earlier build does alone. A seat with the secret that named silent, closed or wrong addresses caused no crash or leak, but by naming new ones in turn it held loads up for 14 to 20 s, while the real seats stood aside.
