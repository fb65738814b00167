# B13d. A node refuses a true name of a version that it holds, if most mirrors lag
Status: open

**Found by** a reading of what fixed bugs had left, by a model. [B13c](B13c-warm-node-refuses-a-true-name.md) admitted it.

**How it shows.** Of 13 real agents, one has a store that knows a version's second name. A node that holds the version now and then exits with 66 for that name, against promise 12.

**Cause.** It asks eight agents of its domain and eight of others, at random.

**Tried.** Nothing was built. Any bound leaves the same case in a larger fleet, as in [P8d](P8d-seventeenth-lender.md). With none, one mistyped name on 2,400 nodes would cost over five million reads of storage.

**Test.** `test_a_warm_node_finds_the_one_peer_whose_mirror_does_not_lag`, which is expected to fail.
