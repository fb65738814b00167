# How agents recognise each other

A bypass has well under a second, and may have to dial. A planner may be dialled by hundreds of agents in one
second, on a machine with no CPU to spare. And a stranger must get nothing, and must not be able to crowd those
agents out. The options below were weighed on paper; only the last was built.

| handshake | round trips before the first request | what a stranger gets |
| --- | --: | --- |
| listener challenges, dialer proves, listener proves | 2 | nothing |
| dialer challenges, listener proves, dialer proves | 1 | a keyed hash to guess a weak secret against, offline |
| **the same, with a knock in the first message** | **1** | nothing |

The knock is a keyed hash of the dialer's own nonce. An eavesdropper can replay it, so it admits nobody. It only
decides who is shown the listener's proof. It costs 32 bytes; the whole handshake is 146.

The greetings go in the clear even under TLS. That costs TLS one more round trip, and buys exact errors for a
version mismatch and for TLS on one side only, where we would otherwise have seen a corrupt record.

## Floods

A cap on handshakes needs a rule for when it is full. Waiting lets 512 silent connections lock everyone out until
a timeout. A short timeout, or dropping the oldest, turns away honest agents exactly when the machine is starved.
The knock tells the two crowds apart, so each has its own rule:

- Connections that have not knocked are capped, and the address with the most of them loses its oldest.
- Connections that have knocked are capped too, but the rest wait in the kernel's backlog. None is displaced.

We broke each rule on purpose. With plain oldest-first, `a_flood_displaces_itself_and_not_a_slow_member` fails.
With a single pool, all the first tests still passed, because a crowd of members in one process knocks before
the listener looks. `a_member_that_has_sent_its_client_hello_outlasts_a_flood_from_its_own_address` was added, and does fail.

The second rule was wrong. A knock can be recorded, and 512 replays of one shut the port for as long as their sender
liked. Remembering nonces would not do, since whoever holds a member's port for a minute collects thousands. Instead, if a
full house of callers is not half admitted in 3 s, callers displace each other as strangers do, for the next ten minutes.
A greeting that is heard twice has the same effect at once. So an attack with hundreds of different recordings still costs 3 s once,
and a real crowd that gets fewer than 85 handshakes a second may have to dial again.
The health endpoint, where 190 silent connections failed a liveness probe, now displaces by the same rule.

Still open: if over 512 members have connected and not one has yet sent its first packet, some are dropped and
must dial again. So may a slow member be, by a flood from hundreds of addresses. Both [call again at once](bugs/S7b-flood-from-many-addresses.md).
