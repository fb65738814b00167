# S10c. The list in a status question was not bounded where it was decoded
Status: fixed

**How it showed.** Found by reading. A question of 16 MiB names 2.8 million addresses, which take 90 MB, and time that nobody paid for.
**Cause.** The list was cut to 64 only after it had been decoded.
**Fix.** Only a question's first 64 KiB are decoded.
**Test.** `crates/cli/tests/cluster/greedy_peer/costly.rs::a_question_that_names_a_great_many_nodes_is_not_decoded`, which fails
without the fix.
**Cost.** None.
**Review.** On a real agent, questions of 64 and 10,000 addresses were answered, and one of 2.7 million got an empty answer in 0.24 s. An honest one names at most 63.
