# S10a. A peer could have an agent fetch and unpack gigabytes of status
Status: fixed

**How it showed.** Found by reading. A question names 64 nodes to ask, which may all be the asker, and each answer of a few
kilobytes may unpack to 16 MiB. One question took 416 MB, and 64 may be open.
**Cause.** Each answer was bounded, but not their sum.
**Fix.** All that an agent unpacks for peers may be 16 MiB a second. An answer that is still arriving counts against its sender's
allowance for messages.
**Test.** `crates/cli/tests/cluster/greedy_peer/statuses.rs::answers_that_unpack_to_a_thousand_times_their_size_take_little_memory`,
which fails without the fix.
**Cost.** During such an attack, `status` may name that domain's nodes as silent.
**Review.** 21,000 mutated questions to a real agent did no harm. Reading found S10c. The `questions` fuzzer now covers them. An operator's own question was not bounded: S10d.
