# One rule says whether an order or a local act is later

## The problem

A separate test undid confirmed local acts with older fleet orders in four ways, and moved one fleet's orders into another. None had been released.

| trigger | cause |
| --- | --- |
| A pin while cut off, with any other order open | The note of the pin was dropped, as the stale record had no order for it. |
| A node sees an empty record, and then the real one | The same, for all that it had obeyed. |
| A new label | Only orders that concerned the node at the time were noted. |
| A load after an eviction that is heard late | Loads were not noted. |
| A node moves to a fleet with the same etcd URL and another secret | Its copy of the record was merged by address alone. |

## The rule

Every local `pin`, `unpin` and load notes the highest number heard for its version, whatever the targets, and the date. Orders below either are over.
The record never removes a note. Beyond 1,024 versions that it does not name, the oldest notes fold into one date.

| option | verdict |
| --- | --- |
| Only the highest number heard | Needs no clock, but fails whenever the record is stale, empty or restored, and a node cannot tell that it is. |
| The date only when out of touch, as before | Fails for an empty or restored record. A load cannot wait to find out. |
| Always the date | One fast clock would make a node refuse every `evict` after a load. |
| **Both, and a peer's call sets the date aside** | Chosen. |

We first thought that a call proves its command to be running, and stopped reading the registry before a local `pin`. An existing test showed a call that outlives its client.
So `pin` and `unpin` still read it, and if they cannot, their date counts as heard.

We also let any load call off an eviction. But then a server that restarts would keep a withdrawn version, so one that is already waiting on the node stands.

The price is that wrong clocks matter for absent nodes.

## Replaying, and no clocks

0.4.0's rule bred a dozen bugs, [F105](bugs/F105-returning-node-evicts-what-is-pinned.md) to [F110](bugs/F110-eviction-takes-a-later-load.md) and [K5](bugs/K5-fast-clock-lets-an-old-unpin-win.md) among them. It took only the newest order for each version, counted a local act before it had succeeded, and compared dates with numbers.

| choice | options | verdict |
| --- | --- | --- |
| What the record keeps | The last order for each version and targets | After `pin`, a refused `evict` and `unpin`, an absent node sees no pin, and evicts. |
| | A log, replayed oldest first | Chosen. A repeat takes the place of an earlier order only if none of another kind lies between. |
| Declarations in that replay | Log them too | A file may be most of the record. |
| | An `evict` or `unpin` names where the version was declared with a pin | Chosen. |
| A local act and an order that the node had not heard | Dates | One fast clock puts the record's numbers ahead for good. |
| | Trust a node that thinks itself in touch | A paused or newly cut-off one does. |
| | The act is unsettled until the registry has next been read, and keeping wins over all that is found then | Chosen. A load does not wait for that read. |
| A command that is recorded during that read | It loses | `run` and then `evict --fleet` would fail now and then. |
| | The asked agent records it again for those nodes | Our first rule. It also came after later fleet commands, and reached namesakes ([F128](bugs/F128-replaying-bred-four-bugs.md)). |
| | The asked agent asks again, and the node takes up the same order | Chosen. It asks only while its client is there, and the node yields only if nothing else has happened to the version. |
| A missed eviction under a lease | Refuse, as a present node does | The operator was told that it would obey, and nobody hears the refusal. |
| | Wait, and let any later load call it off | Chosen. We had feared that a restarting server keeps a withdrawn version, but a present node does too. |
| A missed eviction, and then a pin | Evict, and have nothing to pin | |
| | Keep and pin | Chosen, though a present node has lost its copy. |
| An eviction that every target refuses | Record it | New nodes would drop the version's rollouts, for a command that failed. |
| | Ask first, and record nothing | Chosen, unless a target is absent. The asked node's own answer usually spares the rest the question. |
| Orders that have been dropped | One floor for all versions | A node that is away for 256 evictions of adapters would lose its whole cache. |
| | A floor for each of 1,024 groups of digests | Chosen. After 256 more evictions than the record keeps, about a fifth of its idle copies are suspect. |
| A local pin after the loss of every disk | A key for each node in the registry | It would suit any number of nodes, but needs a new call in each driver, and a way to expire. It is the next step. |
| | The last 512 in the record, as orders for that node alone | Chosen. They are replayed like any other, and a local pin wrote to the record already. |

The seeded simulation in `wanted/simulation.rs` draws all of these on three versions, and compares each node with a plain model that was always present.

**Cost.** Each burst of loads reads the record once, in the background. A node that loads while it is out of touch keeps that copy against an eviction from the same absence, even a later one. A thousand local pins are a thousand writes of the record, where 0.4.0 could share them.

**Left to do.**
- A key for each node in the registry, for its local pins.
- `apply` could wait until each node has released the pins that it ends. Nodes would have to report which declaration they have taken up.
- A rollout that is evicted from only some of its nodes should show as withdrawn there, and not as failed. That is a new kind of `Staging`.
- `make_room` and each question from a peer parse the whole record, which matters only near its 1 MB.

**Still by date.** An edit's number is the date, or else one above the last. That orders only the two sides of a restore, which have not seen each other. There the later date wins, and not keeping.

## A node that moves

Its copy now names its secrets, and is merged at once only if an address and a secret are as before. Otherwise the registry must show the same fleet's id, under any seal, so a change of secret in one step keeps the record.
Comparing ids in every case would break the repair of an emptied registry, where a new node draws a new id first. So one URL with one secret is one fleet.
