# Several links, and two sockets

A GPU server has up to ten cards and two sockets, and an agent used one address. The goals: two links 1.8 times as fast as one, four 3.4 times,
and a cut that costs under a second beyond its share. [The guide](../docs/guides/several-links.md) says what was built.

**The cut misses its goal when the card has the node's own address:** that costs about a second more than any other card.

## The runs

`python3 testing/machines/links.py BINARY --rate 20e6 --bytes 400e6 --chunk 1MiB`: a holder and two loaders, encrypted, with random bytes, all checked.
Each cell has the slower loader's seconds in three rounds. Other work kept the load of the 32 cores at 44 to 74, and at up to 95 in the third round.

| links | floor | a subnet each | times one link | one subnet | times one link |
| --- | --- | --- | --- | --- | --- |
| one | 20 | 20.74, 21.01, 23.03 | | 20.65, 21.15, 21.55 | |
| two | 10 | 10.80, 10.76, 13.94 | 1.92, 1.95, **1.65** | 11.39, 10.83, 11.87 | 1.81, 1.95, 1.82 |
| four | 5 | 5.80, 5.83, 9.75 | 3.58, 3.60, **2.36** | 5.84, 5.91, 6.59 | 3.54, 3.58, **3.27** |

With four links, and one of a loader's in trouble from halfway. The floor allows for the lost share, and a load with no fault is 0.8 s above its own.

| the card | floor | a subnet each | one subnet |
| --- | --- | --- | --- |
| drops all in silence | 5.83 | 6.47, 6.65, 6.90 | 6.82, 6.63, 6.69 |
| loses its carrier | 5.83 | 6.92, 6.71, 10.42 | |
| falls to a tenth | 5.73 | 6.46, 7.10, 8.80 | |
| drops all, and has the node's address | 5.83 | **7.59, 8.19, 10.91** | **7.49, 7.54, 7.62** |

Faster links suffer more from a busy machine. At 50 MB/s and a load of 60 to 120, one link took 16.8 to 17.3 s, two 8.7 to 9.1, and four anything from 4.6 to 6.7.
In the slow run that we logged, the agents' own ticks were late. At 100 MB/s and a load of 23, a single round gave 8.62, 4.46 and 2.37 s.

With no card named, chunks take the code that they took before. Old and new, alternately: 8.59, 8.54 and 8.63 s, against 8.44, 8.52 and 8.72.

In a guest with two NUMA nodes (`testing/guests/test_numa.py`), the streams' threads kept to their cards' cores, and chunks alternated between the nodes.
Cards 0 and 1 carried 54.5 and 63.1 MB, and their nodes held 54.5 and 71.3, which includes two chunks from before the links were found. What that gains is not measured.

## Decisions

| question | chosen | not chosen |
| --- | --- | --- |
| Where are cards offered? | At the end of the handshake, if both greetings ask for it. Others pay no round trip. | In the registry: every record would grow, and be stale without etcd. |
| Who is believed? | Whoever answers at a node's address, or calls from it. A card must name the node that we meant, since racks may reuse a subnet. | Any caller, who could then draw another node's calls. |
| Allowances | By source address, as before. A peer with eight cards has eight. Our own streams share one. | By the identity that a caller claims, with which it could spend another's. |
| One subnet | Sockets are bound to their cards, and the agent warns unless ARP is set up. Without that, three of four cards carried chunks: 3.9 s, where one link takes 8.5. | Changing the host's settings. |
| Which pairs? | One for each card of the end that has more. | All: 64 streams between two nodes with eight cards. |
| Pages | Placed by the first touch of a pinned thread. A chunk's number gives its node. | `mbind`, which would need a hook in the cache. |
| The advertised address | The name's first that is not on a well-known container bridge, with a warning if there is a choice, or only a bridge. | The route to the registry, which may be the management network. |

## Wrong guesses

- **The time that a link has waited is work done.** We took it off the link's estimate, so a dead link looked about to finish, and was fed for over a second. The property test found that.
- **A second is soon enough to try an idle link again.** One late chunk then benched a good link, which cost a tenth in the model. It is 250 ms.
- **Links can wait until 8 MiB have been asked for.** That cost 0.7 s at 12.5 MB/s, and again after each abort. Now the version's size decides, and a cut's runs went from 5.9 and 6.1 s to 5.3 and 5.4.
- **A stuck link can hang up the control lines that use its card.** We kept a second descriptor for each line, and shut it down once the peer's kernel answered over another pair and not over this one.
  It gained nothing: 7.1 to 7.6 s, against 7.0 to 7.8 without. Offers stop with the lines, so often no chunk is on the dead card to show it, and the planner's lines are dead too.
  Lines are found dead after about a second, and then made again over another card. To do better, a line would have to move between connections without `chain` seeing it end.
