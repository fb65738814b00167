# N6. Some orders of messages stall a load or read storage twice
Status: fixed

**Found by** a separate test of the agents, by a model.

**How it showed.** In the simulator, in four ways. They came with 3d2909a1, 0e01b3bf (B and C) and 727d1f29.

| | symptom | cause | fix | orders before | after |
| --- | --- | --- | --- | --: | --: |
| A | `roomy` 1022007 goes a minute without a chunk. | The only head was far behind, and reads only when it is hurried. Its mate passed on no word of what was its own to import, though it could not read. | A node that blames its storage passes that word on. | 24 of 100 | 0 of 100 |
| B | A collapsed holder delays its mate by 14 s. | The ping that ends a link's test met the messages that had waited behind the chunks. The holder then counted as far for 20 s. | The test lasts one beat longer, much as in [an earlier patch](../one-more-ping.patch). | 6 of 1,200 | 0 of 2,400 |
| C | A link at 6% is proven fallen. | Its requests waited behind what it sent. | A link that sends more than a fallen one could is not tested ([the patch](../sending-link.patch)). | 5 rounds of 32 | 0 of 32 |
| D | `tenth` 5004847 reads what peers hold. | The index forgot a seat's worst round trip, behind an uplink whose queue of 8 s comes and goes. | It forgets only a member's, which is all that 727d1f29 needed. | 15 of 48 | 0 of 32 |

The first figures of A and C are the finder's. B's fix also cures a case of [P5](P5-collapsed-holder.md): a first load behind a queue of 4 s.

**Wrong guesses.** B was put down to going back to a collapsed planner, but good orders do that too. D was put down to the roll call's own round trip, and restoring that changed nothing: 15 of 48.

**Cost.** A link that is only far is left idle for a quarter of a second longer in its test. [N1](N1-restart-with-faults-is-late.md) has 9,000 seeds before and after.

**Test.** `a_slow_holder_leaves_no_load_a_minute_without_a_chunk`, `a_rack_of_two_does_not_go_back_to_a_collapsed_planner`, `a_link_at_six_or_seven_percent_is_no_failure` and `a_long_queue_makes_nobody_read_what_peers_hold`.
Each was expected to fail, and now passes 32 rounds.
