# A lost rack costs a little more since the index and the deeper reads

`node_faults::a_lost_rack_does_not_stop_the_other` reboots four of six nodes once one has a quarter of the model, and allows 1.5 copies from storage.
At a load average of about 100 on 32 cores, it failed 5 of 104 runs at aaab87ab, with up to 1.63 copies, and none of 104 at 6c2e7f1a. The test is unchanged.

| 24 runs each, side by side | copies: median, worst | read from storage when the fault is called for | time that the reboots take |
| --- | --- | --- | --- |
| 6c2e7f1a | 1.34, 1.39 | about 69% | about 230 ms |
| aaab87ab | 1.37, 1.52 | about 74% | about 300 ms |

Storage is over twice as fast as a link there, so most of the model has been read, and a third of it is lost with the rack. In the worst of these runs the other rack had only 8% by then, where 28% is usual.
We guessed that it joined late, since a list and then a summons take two handshakes. A later trace of a run with 1.46 copies showed otherwise: both racks began together.
Six heads read storage three times as fast as one link passes it on, and the fault comes within the first second, when each node holds as much from storage as from its ring.
A hop that is slowed by a busy machine raises that share. With [the mends for a change of planner](successions.md), 24 runs still read 1.27 to 1.46 copies. Reading only 150 ms ahead, and not 400, gave 1.26 to 1.50 in 20.

**The mend.** Neither bound was ever reached: a chain had about four chunks waiting at each hop, which is 3% of this model. A head that is short of CPU now reads only while its chain has under a 128th of the load for it.
Twenty runs then read 1.12 to 1.35 copies, with a median of 1.21 against 1.36, both at a load of about 60. For a large version the old bound is the lower one, so nothing changes there.
