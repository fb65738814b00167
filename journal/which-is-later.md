# One rule says whether an order or a local act is later

## The problem

A tester undid confirmed local acts with older fleet orders in four ways, and moved one fleet's orders into another. None had been released.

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

## A node that moves

Its copy now names its secrets, and is merged at once only if an address and a secret are as before. Otherwise the registry must show the same fleet's id, under any seal, so a change of secret in one step keeps the record.
Comparing ids in every case would break the repair of an emptied registry, where a new node draws a new id first. So one URL with one secret is one fleet.
