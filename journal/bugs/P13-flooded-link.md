# P13. Beside flows that fill a deep queue, a load gets as little as a fourteenth of a plain download
Status: open

**How it showed.** Eight endless flows into a link of 4 MB/s with a queue of 1 s, and chunks of 32 KiB. Loads got 42 to 75 kB/s,
where a plain download got 240 to 440. They never stop, and a queue of 0.1 s does no harm. It has not been tried with 4 MiB chunks.
**Cause.** Traces of real agents show three.
- A window allows for the *quickest* fetch. Lost packets make most take two to six times as long, so it settles at 2 to 6 chunks.
- A new connection loses its first burst in the full queue, and takes 12 s for its first three chunks. That is TCP's doing.
- After about 40 s a stream from a peer stops and starts as slowly again, probably because its link is taken to have collapsed.

**Attempts.** Each had 16 trials on real links, of the four kinds that can fail. A trial fails below a third of the plain download.

| build | trials that failed |
| --- | --- |
| as it is | 7 |
| the window to storage, and grants, also allow for the present round trip | 6, and 4 in a second run |
| and every window may hold up to 1 MiB, if the link's peak rate times that round trip is ten times as much | 2 |

Neither is kept. The second still fails, by the last two causes. And a node cannot tell this flood from a collapse of its own link,
where more reads in flight are more chunks that healthy nodes must wait for. That promise comes first.
**Next.** Tell the two apart: in a flood, the round trip does not change when we ask for more or for less. Then keep the stream
that is being tested, and open several.
**Test.** `crates/chain/tests/flooded_link.rs::a_load_gets_a_third_of_its_share_of_a_flooded_link`, expected to fail. It shows the first cause.
**Cost.** None.
**Review.** Only read. It stays open.
