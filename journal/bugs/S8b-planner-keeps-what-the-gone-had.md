# S8b. What a planner kept of followers that had gone counted against nobody
Status: fixed

**How it showed.** A member kept one idle follower on each of 250 made-up versions, and another joined each with large sets and hung up. The agent took 690 MB in 21 s.
On one version, followers that came and died under ever new names added 0.8 MB a second, without end.
**Cause.** A planner's own sets grow as large as any that it hears of, but the claim ended with the connection. And it kept a record for each follower that it wrote off.
**Fix.** The largest claim lasts as long as the session. A planner keeps 64 such records, and then adds to one of them. The same attacks now take 49 and 34 MB.
**Test.** `crates/relay` `floods::made_up_chunks_count_for_as_long_as_the_session_that_heard_of_them` and `crates/chain`
`followers_that_come_and_die_without_end_leave_few_records_and_every_chunk_accounted_for`, which fail without the fix.
**Cost.** If over 64 followers have failed and their chunks are still lost, the proof in the log may name another of them than the one that had the chunk.
**Review.** On a real agent, 10,000 followers came and went under new names in 40 s, and it levelled off at 50 MB. Beside members that answered pings late, others brought large sets
and hung up, and it levelled off at 132 MB. It then remembers them for about 25 s, where the allowance counts 10, but the time that each join costs held them well under it.
The made-up versions were only read. The same kind of growth in a loader is [S8c](S8c-what-a-load-keeps.md).
