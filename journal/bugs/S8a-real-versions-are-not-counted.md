# S8a. What connections say of a real version counts against no allowance
Status: open

**How it showed.** 1,000 connections each claimed every other chunk of 160,000, and the planner kept them all, in about 100 MB.
The most is about 150 kB each, and an address may have 8,192.
**Cause.** Claims are counted only where no manifest agrees with them. That is deliberate: counted in full, 105 honest agents at one
address would use up the allowance.
**Next.** Count the bytes that a follower's sets really take, which are few for an honest one.
**Test.** `crates/cli/tests/cluster/greedy_peer/costly.rs::what_many_connections_say_of_a_real_version_counts_against_their_address`,
expected to fail.
**Cost.** None.
