# N9. A slow reader of storage holds up its rack for longer than in 0.2.0
Status: open

**Found by** a separate test of the agents, by a model.

**How it showed.** A rack of 16 waited up to 18.6 s. Promise 11 broke in 6 trials of 24, and with 0.2.0 in none.

**Cause.** A head keeps up to 12 reads open, where 0.2.0 kept three. [The last check](../the-last-check.md) has what was tried.

**Fix.** None. Keeping a head from deepening while most of its bytes come from peers was built, and changed nothing in 16 simulated orders: 88 s with chunks of 4 MiB, and 2.8 s with 128 KiB.
So the simulator does not show the depth. Its test fails because one chunk of 4 MiB takes that reader 84 s, which is [P23](P23-slow-reader-of-storage.md): in one domain, promise 5 forbids the second read that promise 11 needs.

**Test.** `a_slow_reader_holds_up_nobody_in_a_rack_of_sixteen`, expected to fail.
