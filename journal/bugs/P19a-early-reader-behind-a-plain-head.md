# P19a. An early reader that joins plain loads waits for weights
Status: fixed

**How it showed.** Under `--max-storage-rate`, an early reader that joined five plain loads waited 19 s of a 22 s load for its small files. The bytes were right.

**Found by.** A separate review of [P19](P19-early-start-after-an-eviction.md), on real processes.

**Cause.** By reading: a head puts small files first only if its own load is early (`member/head.rs`). One that was granted them with weights reads its grant in order, and under a cap that takes long.

**Fix.** Every head reads the small files of its grant first, whether or not its own load is early.

**Test.** `crates/cli/tests/cluster/early.rs::an_early_reader_that_joins_a_plain_load_does_not_wait_for_weights`.
It has two agents and no stealing. Before the fix, 20 of 21 early readers waited for all the weights, and one that joined an early load started in 0.2 s. With stealing and `--storage-readers 1`, 3 of 13 waited.
