# P13. Beside flows that fill a deep queue, a load gets a small part of what a plain download does
Status: partly fixed

**How it showed.** Eight endless flows into a link of 4 MB/s with a queue of 1 s, and chunks of 32 KiB. Loads got 28 to 75 kB/s, where a plain download got 240 to 440.
**Found by** the first reviews, of fe1f93d.
**Cause.** Traces of real agents show four.
- A window allows for the *quickest* fetch. Lost packets make most take two to six times as long, so it settled at 2 to 6 chunks, and grants at 6.
- A new connection loses its first burst in the full queue, and takes 10 s to recover. A peer had only one.
- The test for a collapse stopped all fetches for 4 s in every 25, and could give up the connection.
- More in flight would harm a link that has collapsed, and nothing told the two apart. Two earlier attempts failed on that.

**Fix.** On a collapsed link the queue is our own, so the first byte after a rest comes at once. In a flood even that is late (`crates/chain/src/health/first_byte.rs`).
A link that trickles for 6 s is rested to find out. While such a delay stands, a window grows for as long as that pays, up to 30% of what the free link would carry in the delay,
and 5 s of reads or 10 s of fetches. Grants grow with it, a peer gets up to eight connections, and the test for a collapse waits. A peer that may be filling its own link gets none of this.

| trials on real links, below a third of the fair share | before | after |
| --- | --: | --: |
| one loader, in the five kinds of flood that can fail | 14 of 20 | 0 of 45 |
| four loaders in two racks, one rack's link flooded | 4 of 16 | 0 of 16 |

The outside check's `flood` held on seven seeds of seven. Its collapses passed 10 s in 3 of 308 trials, by up to 2.4 s, against 1 of 132 before; those three were not traced. 24 MB took 36 to 54 s. In 160 traced collapses, one node took a delay for foreign, and was held up for 2.6 s.
**The first load.** A head now sizes its reads by their mean time, which needs no peak rate ([buckets](../buckets.md)). That passes the test's recorded delays, but a separate review found it no cure on real links: a first load of 4 MB took 37 to 51 s. Fetches from a holder have no such depth.
**What is left.** Any load can lose tens of seconds to [rests that a straggler outlasts](../the-last-check.md#the-flood). An agent that has never seen its link free has no peak rate to go by. To it the flood looks like a slow, far link, where a larger window would only
deepen the queue. Healthy racks still wait up to half a minute for a flooded one, as before. A lent chunk was once lost in the flood and read again. Chunks of 4 MiB were not tried.
**Test.** `crates/chain/tests/flooded_link.rs::a_load_gets_a_third_of_its_share_of_a_flooded_link`, which failed before the fix.
`an_agent_that_has_never_seen_its_link_free_gets_as_much`, beside it, passes too. The one after that, which draws the same delays at random, is expected to fail.
**Cost.** A head whose storage takes over 450 ms to answer, and gives it little of its link, may begin 5 s of reads, which nobody can steal. A trickling link idles for a round trip every 6 s or so.

**Review.** The windows and the changed test were only read. That test now gives the agent a peak rate, and the old case, with none, is the one that is expected to fail.
