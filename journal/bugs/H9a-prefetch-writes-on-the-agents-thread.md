# H9a. A prefetch to disk waits for its writes on the agent's thread
Status: fixed

**How it showed.** By reading. A hung write stopped the whole agent for 5 s, and a slow disk for as long as each write took.

**Cause.** The relay committed a chunk on the thread that received it. Syncs, restores, commands and peers' reads waited for the disk in the pool of 8 that cached loads need.

**Fix.** `Slot::land` and `Cache::read_from_disk` wait on threads of their own, eight at a time. The rest go through `apart`.
A write gets 5 s for each 4 MiB, where it got 5 s for a chunk of any size.

**Test.** `crates/cli/tests/cluster/local/disks/hangs.rs::the_agent_answers_while_a_prefetch_waits_for_a_write`, which fails without the fix.

**Cost.** One more short-lived thread for each chunk that a prefetch writes to disk, or that a peer reads from it.

**Review.** Prefetches were cancelled in mid-write beside other commands, and all that was then said to be on disk loaded with storage gone. Staging and restoring 1 GB took as long as before, within a busy machine's noise.
