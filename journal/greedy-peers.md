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
[the limits](../docs/concepts/security.md#limits-on-peers) leave room for thousands of agents. Only connections and new versions are refused, and the rest waits its turn.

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

## The allowances in 0.4.0

Each IP address has these [allowances](../crates/transport/src/allowance.rs) at an agent. Those marked * are smaller if the agent has fewer than 16,384 descriptors.
All peers together never get the last eighth of its descriptors. With fewer than 60,000, one can take the rest, and keep other peers waiting.

| of | at once | one more |
| --- | --- | --- |
| connections, and lines on shared ones, that it opens, or has the agent open for a version that is not loading there | 8,192* | is closed |
| connections that it has the agent open for versions that are loading, with all other peers | 24,576, or 3/8 of the descriptors | fails |
| the same, for those versions' chunks; one with a thread of its own counts for four | 8,192, or a quarter of the descriptors | fails |
| buffers for chunks that are asked for again, bound for disk or kept to be sent on, with all other peers | 768 MiB, or a tenth of the agent's memory limit | waits; or is coded afresh |
| the length of a question | 64 KiB | gets no answer |
| entries in one list of a message | 1,024 addresses, or 64 of anything else | is closed |
| control messages to it that are unsent | 32 MiB | is closed |
| bytes on shared connections that their lines have yet to read | 32 MiB | closes its line |
| versions that it asks about, and that the agent neither has nor knew of | 256 | is closed |
| chunks that its connections claim for versions†; the largest claim counts until nobody speaks of its version | 16 million | is closed |
| memory for the sets and lists that its connections have sent, until 10 s after each ends | 256 MiB | is closed |
| chunks that its messages name† | 16 million a second | waits |
| threads that send it chunks | 256* | shares the agent's own thread |
| questions, such as `status` | 64* | waits |
| manifests being sent | 64, and 8 from storage | waits 3 s, and is closed |
| manifests being fetched so as to lend to it | 8; and 1 GiB of them in memory, with all other peers | waits; or is refused |
| bytes of manifests being sent, or sent in the last second | 64 MiB, or one manifest | waits 3 s, and is closed |
| control messages not yet dealt with | 1,024, and 32 MiB | waits |
| the work that its messages and the frames of shared connections set off | half of the agent's thread | waits |
| serving or lending it chunks, where no thread of its own does | half of the agent's thread | waits |
| the upkeep of versions that it called about first | a quarter of that thread | is done less often, down to twice a second |
| status answers unpacked for it and all others | 16 MiB a second | is left out |
| status answers unpacked from it, for one question of an operator | 64 MiB | is left out |
| decoding messages of over 4 KiB | half of the time | waits |
| chunks read from storage for it | 32 MiB, of 64 in all; a larger chunk counts for 32 | waits a few seconds, and is refused |
| chunks read from the disk tier for it | 64, and 256 MiB | waits |

† Unless the agent has the version's manifest, and they are in it. A version of 640 GB has 160,000, and counts once for each connection.

Whoever causes them, the log takes 5,000 lines of one kind at once, and then 10 a second. It says how many it has left out, and never leaves out an error.

### What etcd and storage may take

| of | at most | one more |
| --- | --- | --- |
| members of its domain that an agent follows, and likewise seats | 16,384 | is left out, with a warning |
| of those, candidates that it calls in an election | 1,024 | is not called; if it is the older, it calls back once it is summoned ([a known issue](../README.md#known-issues)) |
| the fleet's record | 1 MB | is refused, until rollouts or pins are ended |
| agents in the whole fleet, with those that have left | 65,536 | listings and fleet commands exit with 1 |
| rollouts that a node is staging, or has no room for yet | 128, and 10 searches a second | waits until a newer one ends, unless its version is there already |
| manifests in memory whose versions are in no tier | 1 GiB; larger ones are refused sooner | its load waits; other requests fail |

The oldest entries are kept, and an agent's own always is. A long entry counts for several.
