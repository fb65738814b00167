# B13b. A digest loads under a wrong name where the store is not heard
Status: fixed

**Found by** a model, while fixing B13a.

**How it showed.** With its store away, a node that holds a digest serves it under any name, and then remembers that name. So does a node whose peers give it all of the version.

**Cause.** Only the store knows a version's names.

**Tried.** Without the store, a true second name and a wrong one look the same, and an agent must serve what it has cached. The test loads one of each. A node that is fed by peers could ask, but it must also load while its own store is wrong, and has no name of its own by which to test that.

**Tried again, and undone.** A third answer is to wait. A name that was new to a node was used only once its store had that record, or a peer held the version under that name or found the record. That refused or held back every wrong name in its own tests. A separate test of it, by a model, found three faults:

- With the store away, a cached version waited out the whole outage under a true second name, or under one that 17 later names had pushed out. That breaks promise 9, and is the design itself.
- A node that storage denied exited with 77 after 13 s if its lender needed 3.5 s for a record, against promise 12. A limit of 20 s only moved that.
- 55530738 cannot be asked, so a manifest from it counted for any name. Peers then vouched for that name to each other, against a store that said no.

No fix is possible for the cached case. Publish `a` and `b` in one store, and only `a` in another, load `a`, and take the store away. The node holds the same bytes in both, and promise 9 demands that it serve `b` in the first.
To forget an unconfirmed name afterwards was not built: the cache would need a second kind of name in its records. A peer's word comes from its store alone, so such a name is vouched for to nobody.

**Fix.** [A name is verified once, before admission](../verified-names.md).

**Test.** `test_a_node_with_no_store_refuses_a_wrong_name`, `test_peers_give_a_version_only_under_a_name_that_it_has` and `test_a_peer_that_verified_a_name_earlier_answers_for_a_store_that_is_down`.

**Cost.** A name that neither the node nor a peer has verified waits for the store.
