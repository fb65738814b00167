# A peer that takes too much

The handshake keeps strangers out, but nothing limited a peer that knew the secret. We attacked one of two real agents as such a peer, while both loaded
8 MB. These are single runs of debug builds on a busy machine, and the victim had 2,048 descriptors. The attacks are in `crates/cli/tests/cluster/greedy_peer.rs`.

| attack | before | now |
| --- | --- | --- |
| 2,200 idle connections | no descriptor left, and the load timed out | served in 0.5 s |
| 400 bulk streams | 401 threads, and the load failed for want of descriptors | 65 threads, 0.6 s |
| 900 made-up digests, kept open | 1,818 descriptors, 78 MB | 531 descriptors, 45 MB |
| 40 messages of 16 MiB that never end | 663 MB | 62 MB |
| 100 requests for the status of 64 silent nodes | the load failed | 724 descriptors, 0.8 s |
| 100 streams of ragged chunk sets | the load timed out | served |
| 16 borrowers that never read | another borrower got nothing in 60 s | it gets its chunk |
| 900 streams of pings (no test) | 4.7 s, 98 MB | 1.6 s, 40 MB |

Made-up digests that were dropped at once, to join or to borrow a manifest, did no harm at the rate that one thread could send them.

## The choice

A limit for the whole agent would bound its memory, but one peer could fill it and so fail the others. Displacing the oldest, as we do with strangers, would
cut honest lines in a test fleet that shares an address. So each address has a semaphore for each thing that it can hold, and
[the limits](../docs/concepts/security.md#what-one-peer-may-take) leave room for thousands of agents. Only connections and new versions are refused, and the rest waits its turn.

A version that the agent has, or is already moving, costs nothing. So a planner that an attacker has made to call others about made-up versions can still fetch real ones from them.

## A few bytes that name millions of chunks

A `Join` of a few dozen bytes can claim four million chunks, and the planners then visit each. With 900 such connections to a release build, the honest load took 9.5 s once, and
timed out after 20 s twice. Encoding and splitting a `ChunkSet` by runs did not help alone, since most of the time went on collecting sets chunk by chunk elsewhere.

So the relay counts chunks, unless it has the manifest and they are in it. A connection holds the largest size that it has claimed, which bounds what the planners keep.
A message holds the chunks that it names for a second, which bounds how often they start again. These are single runs of debug builds, as above.

| attack | before | now |
| --- | --- | --- |
| 900 streams of such joins | 24 s of the victim's CPU | 0.5 s |
| 900 followers, of which a few keep losing four million chunks | 42 s | 0.5 s |
| one `Hurry` of 1 MB that lists 150,000 such sets | 701 MB | under 200 MB, the test's limit |
| 60 streams that ask for a chunk of 16 MiB from disk, and never read | 1,025 MB | under 500 MB, the test's limit |

The second also needed sets to be encoded by runs, as each loss is told to every follower. The third is refused before it is decoded.

We did not hang up on every claim beyond the manifest: a planner that has none passes on what it is told, and would be cut off for another's lie.
Nor did we rest a session for as long as it worked, since a single step over 900 followers can take many seconds.

## What is left

All three worked when they were tried, and have been fixed: [S7](bugs/S7-subscribe-flood.md), [S8](bugs/S8-ragged-census.md) and [S9](bugs/S9-passed-on-claims.md).

- Chunks that exist cost nothing, and a short `Subscribe` makes an agent visit all that it holds. Only charging a session's time to the peer would bound a flood of those.
- A ragged set is long however it is encoded, and a planner copies a census for each follower.
- A planner passes claims on under its own address. So an attacker can use up that planner's allowance at another agent, for versions whose manifest that agent lacks.
