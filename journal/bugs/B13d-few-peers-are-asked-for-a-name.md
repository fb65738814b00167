# B13d. A node refuses a true name of a version that it holds, if most mirrors lag
Status: open

**Found by** a reading of what fixed bugs had left, by a model. [B13c](B13c-warm-node-refuses-a-true-name.md) admitted it.

**How it showed.** Of 13 real agents, one had a store that knew a version's second name. A node that held the version now and then exited with 66 for that name, against promise 12.

**Cause.** It asked eight agents of its domain and eight of others, at random.

**Narrowed.** It now asks up to 64 of each, eight at a time, within the same 3 s, and stops at the first that knows the name. That mends the case above.
It still refuses if only a junior of another domain knows the name, since an agent knows only other domains' seniors, and of over 16 domains not all. It may also miss one in a domain of over 65, or behind eight that hang.

**Tried.** To list the whole fleet and ask every agent was built, and passed both tests. It was dropped for its cost, which is arithmetic and was not measured:
one mistyped name on 2,400 nodes would make 2,400 listings of etcd, and up to 5.7 million connections and reads of storage, at every restart of those servers.

**Test.** `test_a_warm_node_finds_the_one_peer_whose_mirror_does_not_lag` passes. `test_a_warm_node_finds_it_among_the_juniors_of_another_domain` is expected to fail.

**Cost.** A wrong name for a cached version costs up to 128 small reads of storage, where it cost 16.
