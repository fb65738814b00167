# N13. Two builds said protocol 9, and misread each other
Status: fixed

**Found by** a separate test of the agents, by a model.

**How it showed.** A mixed fleet read 1.2 to 1.8 copies.

**Cause.** 17dc3f97 added trunks and `Standing::Busy` under a released number. `Detail::Uses` was in no snapshot.

**Fix.** The protocol is 10, and none of the three is sent on a connection of 9. Three mixes each read one copy. The first reproduction also expected `gc` to succeed, but that must refuse while an old agent cannot vouch for its pins.

**Test.** `the_snapshot_of_a_released_version_is_never_edited`.

**Cost.** A further handshake, until a peer is known to be older.
