# M12. A card that is made again never sends again, and is reported as sound
Status: fixed

**Found by** a separate test of several links, by a model.

**How it showed.** A card was deleted and added with its old name and address, as by a driver's reload. A peer then got 46, 0 and 44 MiB over three cards. `status` said "up", and `doctor` "ok".

**Cause.** The card's listening socket was bound to the old device's number. An agent that listens on all addresses was not affected.

**Fix.** Once a second the listener asks each card's socket for its device's name, and replaces one that has lost it. Binding the old socket anew would need a privilege.

**Test.** `python/tests/test_links.py::test_a_card_that_is_made_again_sends_again`.

**Cost.** Two system calls a second for each card. One that returns with another address is still left out until a restart, and `status` shows it as down.
