# Evidence that a link has fallen must be about the link

**The problem.** Promise 5 lets a domain read a chunk again once a link has had room for only a twentieth of what it carried.
Most proofs of that rest on a standing queue, which only a full link has. One did not: where pings were prompt, a loader asked
for more chunks than would fill a working link, and counted what came. So anything that makes chunks slow passed for a fall.
A separate test found three such things with no fault at all: [R300](bugs/R300-slow-work-taken-for-a-fallen-link.md).

**The rule.** While it counts, the loader also asks the same peer for ballast, which needs no disk, file, checksum or cap
(`health/probe.rs`). If the link is the limit, it is full, and ballast comes no quicker than the chunks. Two pieces in a row at twice
their rate clear the link. The comparison is with the chunks' rate and not with the link's peak, so a test costs 0.4 s of the trickle
and not a second of a fast link.

The same probe, aimed at a third node, replaces the old gauge of an agent's first load. That sent up to 2 MiB in the wrong
direction, halved what it measured, and raised the agent's peak rate with it.

All figures below are simulated, unless they say otherwise. Times are the slowest healthy node's, in seconds.

| change, by itself | case | before | after |
| --- | --- | --: | --: |
| Ballast beside the chunks | Chunks at a fiftieth of the link's rate, at the sender or at every node: runs that break promise 5 | 72 of 72 | 0 |
| | A holder that has fallen to a 160th, in six cases of chunk and queue: medians | 3.4 to 6.7 | 3.4 to 6.7 |
| The gauge uses that probe | A first load beside a holder at a 25th | 21.3 | 4.8 |
| Only the gauge clears a loader's own end, where a late ping could too | [R1e](bugs/R1e-slow-node-blames-its-mates.md), orders that read twice | 5 of 12 | 0 |
| A fallen peer rests for a second, not a tenth, once its fetches are given up | [N11](bugs/N11-rereads-without-a-fault.md), worst of 24 orders | 633 | 59 |
| A slow holder stands by for a second loader | [R301](bugs/R301-chain-along-a-slow-path.md), worst case | 119 | 12 |

**Other options.**

- *An excuse for each cause.* The meter already has three, for a holder's disk, a cap that is in use, and lending. Each of the new
  finds slipped past them, and a fourth cause would too.
- *The sender's kernel* knows whether a socket waits for the wire. That is exact, but only for TCP on Linux, a proxy hides it, and the
  simulator could not test it. It was not built.
- *Taking the probe's verdict as proof by itself,* with no planner, gained up to 3 s on first loads. But agents with a peak rate then
  took 45 and 105 s in two cases, where they took 6 and 4. It was dropped, untraced.

**A wrong guess.** We took late ballast for a full link. The new family of agents with a past showed otherwise at once: messages that
are held up for seconds, while chunks flow, broke promise 5 in 1 of its first 150 seeds. If pings are late too, it now takes three slow pieces in a row.
And while a link stands cleared, late pings no longer prove a fall to its planner either.

We also probed upstreams in other domains at first. Behind a fallen uplink, eight importers with fourteen lanes each then sent about as much ballast as it could carry, and `roomy` 1108647 starved in 6 orders of 12.
Only mates are probed now, one at a time.

**Cost.** One connection for each test. Ballast is not charged to `--max-send-rate`, and adds 0.4 s of that rate to each test. Tests that
clear a link are spaced from 2 s up to 20, so that is 2% in a long load. With a second taker, a holder whose work is slow took up to a sixth longer.

**What it cannot tell.**

- A piece is at most 2 MiB, and passes through the planning thread. Work that is slow and still runs at several hundred MB/s, on a link
  twenty times faster, may not be outrun, and is then judged as before.
- A link that was always twenty times slower in one direction, or a slow path between the only two nodes, is really full. Nobody has
  seen it faster, but one peak rate stands for all of a node's paths.
- The false proofs of [R1](bugs/R1-false-fall.md) are on links that are really full, at a tenth.
  They come from bytes that are not counted, and ballast does not help.
