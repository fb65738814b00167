# W6. A write through a mapping while the agent was down reached every later reader
Status: fixed

**How it showed.** A root server changed its weights through a mapping, and exited while the agent was being restarted. The next reader got
its bytes.

**Found by** the first reviews, of fe1f93d.

**Cause.** Such a write changes none of a file's times, and the next agent trusted a saved fingerprint of those.

**Fix.** A gap in the watch ends all trust. Nothing is saved, and an agent hashes all that it finds in memory. It begins at once, on all
cores, with the leased versions. A reader waits only for its own version, and a load that resumes
fetches meanwhile.

**Test.** `crates/cache/src/tests/last_look.rs::a_write_through_a_mapping_while_no_agent_runs_is_found_before_any_reader_asks`, which fails
without the fix.

**Cost.** For each GB in memory, 0.34 s on one core, 0.08 s on 8, and 0.06 s on 32: three runs each of 4 GB, on a machine at load 70. So 640
GB take about 55 s on 8 cores, where the first reader after a restart waited 7 ms. A server that restarts under a running agent still waits
milliseconds: 8 to 10, against 6 to 8 before. `marks` is shorter.

**Review.** Killed the agent three times in loads of 5,000 small files and of four large ones, early and not: right bytes, and it fetched
while it hashed. Found W6a and W6b. The test that no restart hashes is rightly reversed.
