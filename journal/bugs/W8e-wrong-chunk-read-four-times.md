# W8e. A node read each wrong chunk four times
Status: fixed

**How it showed.** Beside a rack with a stale mirror, the external judge counted 1.14 to 1.22 copies read, against its limit of 1.2. On fe1f93d it counts 1.08 to 1.12.

**Cause.** [W8c](W8c-storage-blamed-for-roots-write.md) and [W8d](W8d-peer-blamed-for-roots-write.md) repeated every read of storage that did not match, even one that root could not have reached.
The head already tries a wrong chunk twice before it blames storage, so the two multiplied.

**Fix.** As for a peer, only a read that was hashed in its file is repeated. Once storage has been shown wrong, that load gathers all its reads out of root's reach, so none needs repeating.

**Test.** `crates/cli/tests/cluster/storage_views.rs::a_wrong_chunk_is_read_twice_and_a_third_time_only_if_root_could_have_spoilt_it`, which fails without the fix.
The judge's phase then read 1.09 to 1.10 copies on three seeds.

**Cost.** With chunks of over 512 KiB, those that are under way when the first is found wrong are still read once more than on fe1f93d: that is the price of W8c. Later reads of that load are copied once more.

**Review.** The test fails with the fix taken out. Real agents read from a store that spoilt the first reads of each chunk, also while root wrote into their files. No wrong byte was served, and no load hung.
One wrong read of each chunk failed no load. A store that was always wrong gave 65 on every node, and a stale mirror was named. The test of a corrupting relay passes.
Two wrong reads in a row can now give 65, where it took four. One wrong read of a small chunk is logged as "has changed since it was published". By reading, fe1f93d did both, and [stores.md](../../docs/reference/stores.md) says twice.
Only read: a chunk that a planner asks to have checked is again blamed on one read, which six late joiners did not meet. The private copies count against no allowance, only against the 256 MiB that each load may have under way.
