# P18. Other fixes slowed a restart of 400 servers beyond 90 s
Status: fixed

**How it showed.** The external judge's `larkspur-nightly`: 400 agents and engines on one machine of 32 cores, with 1,200 files.

| build | serving, s | median wait, s | CPU-s a GB |
| --- | --- | --- | --- |
| first sighting: fe1f93d | 83.9, 85.6, 89.6 | 44.3-45.4 | 37.7-38.8 |
| first sighting: c47193d | 87.6, 91.1, 92.5 | 47.1-49.1 | 42.9-44.4 |
| later, in turns: fe1f93d | 84.6, 84.1 | 44.5, 44.4 | 34.4, 33.9 |
| later, in turns: with this fix | 84.3, 86.1, 86.4 | 44.5, 45.5, 45.6 | 36.2, 35.4, 36.8 |
| later: 961f24e, without this fix, and without link-time optimisation | 85.4 | 45.0 | 40.4 |
| later: half of this fix, likewise, under `perf` | 85.5 | 44.9 | 38.6 |
| on a quiet machine like the first, in turns: fe1f93d | 85.6, 84.7, 85.1 | 44.4-44.9 | 37.6-39.4 |
| the same: most of this fix (c714807) | 86.3, 88.2, 89.4 | 44.9-47.3 | 42.5-44.8 |

With FP8 weights that first fix was not enough: e876be8 served after 89.1, 90.2 and 90.8 s, against 88.5, 88.6 and 89.2 s for fe1f93d.
All six nightly runs with the fix kept to 90 s, the worst by only 0.6 s. In the last pair of rows the cost is 3 s and 11% more CPU, which is more than in the others.
For the middle rows the machine was faster, and even the build without the fix kept to 90 s. So those runs show less CPU, and do not prove a shorter time.
With 48 nodes, side by side and built alike, fe1f93d took 36.2 CPU-s a GB, 961f24e 41.3, and half of this fix 39.7.

**Cause.** Probably CPU, of which the agents here take two thirds of the machine's, and 14% more than before. It is not the chains: the
simulator's `restart` served after 84.2 and 83.2 s before, and 83.7 and 83.9 s after. The waste was this:
- Each file now raises inotify events of our own, and each woke the watcher's thread, which then fought the agent's for their lock.
- A session read its thread's CPU clock three times a turn, even with nobody to charge.
- An early directory is opened twice, and each time took several calls for each link and each shut gate.
- Every `run --early` wrote its eleven Python files again before it asked for the model.

**Fix.** The watcher's thread rests between looks while events keep coming. Every check takes the events itself, and so does each close of
our own, before and after. The clock is read only for a message or a tick. A folder is readied once for all its links, and gates are listed.
Python files that are right, and under ten minutes old, are left alone.

**Second fix.** With 32 FP8 nodes, side by side, the fixes added 9 to 12% CPU and no waiting: both builds had every file after 46.7 to 46.9 s.
- Giving back each file's watch woke two of the kernel's threads. Watches now go back 64 at a time, and are deaf meanwhile.
- Each look at a lease asked `/proc` for the agent's own pid namespace, and each link in a row was looked up before it was made.
- The rest of a file's calls guard promise 1, so older waste pays for some of them. A wait for a whole version no longer wakes for each
  file. A long early load looks at its leases less often. Small chunks share a reading of the scheduler's counts. And the uploader no longer
  walks through a standby's whole backlog, in search of small files, at every turn.

With that, 400 FP8 nodes served after 88.3, 88.9 and 89.2 s, against 87.9, 88.7 and 88.9 s for fe1f93d.

**Test.** `crates/cache/src/tiers/watcher.rs::the_thread_takes_every_event_but_does_not_wake_for_each` (202 looks without the fix) and
`crates/cli/src/commands/run/early/python.rs::a_second_run_writes_only_the_files_that_are_wrong_or_old`, which fail without the fix. Also
`crates/relay/src/session/hearing.rs::a_turn_with_nothing_to_hear_reads_no_clock`.
`crates/cache/src/tests/calls.rs` counts, under `strace`, the calls that a file takes from an early start to the seal. It allows 80: there are 79, and
81 without the second fix. It also fails if watches go back one by one. No test counts the CPU of a chunk outside the cache.

**Cost.** What stays is about 4% more CPU than fe1f93d, with 32 nodes on a busy machine: 3, 4 and 7% with link-time optimisation, and from 5% less
to 6% more without. [The times at 400 nodes](../cost-of-the-fixes.md) are kept apart. An early load that has run for 10 s sees that its readers have gone
within 0.5 s, and no longer 0.1 s. Most of the CPU is for W1, W8 and W8b: a placeholder, a rename, an inode's watch and a second file lease. It goes by files and not by bytes, and these files have 53 kB where real ones have 530 MB. Timing each peer's messages takes about 0.5%.
A flood of over 16,384 events in half a second now overflows the queue, so that files are hashed again. With over 8,192 names watched, the rest is 10 ms.

**Review.** 150 times, root wrote through a mapping to a real agent's file, filling or finished: by its name, a second link or `/proc`. It closed the file
at once, just after the agent did, around a cancelled load, or behind 18,000 other events. Every reader got the right bytes, where fe1f93d gave wrong ones 9 times of 9
with a link. By reading, every check catches up first, so only W8b's merged close is left. Folders of a loading version were swapped for links out of either tier: readers got
the right bytes, and nothing was written outside. But `Linker` remembers a folder without its tier, so by reading such a link might get a placeholder put outside: see [P18a](P18a-link-outside-the-tier.md).
The reuse of Python files was only read: their whole text is compared.
Of the second fix, the watches and `Linker` were tried. For 30 rounds, files of a version of 300 were watched again beside another load, while root wrote through links and mappings:
every later reader got the right bytes, and eviction left no watch. In 6 early loads, folders and placeholders were swapped for links or files: nothing outside changed, and the last reader's bytes were right.
The calls of `calls.rs`, counted again by a script, were 24,740 to 24,748 in 12 runs, 10 of them on two busy cores. The bound is 25,600. Watches went back at 5 times in each, of 10 allowed.
