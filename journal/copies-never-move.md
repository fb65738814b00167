# A copy never moves

[The review](#a-separate-review) put two things back: the search for a tight fit, and one exception to rule 1.

## The problem

Moves between the memory tiers had bred 26 bugs, and five were open: [T18a](bugs/T18a-tight-fit.md), [L14c](bugs/L14c-rise-is-not-planned.md), [P24](bugs/P24-reader-waits-for-a-prefetchs-move.md),
[P24a](bugs/P24a-evicting-reader-waits-for-a-move.md) and [H20f](bugs/H20f-damaged-copy-takes-the-path-along.md). Admission decided turns, placement, promotion, demotion and the renaming of
a spread version's files, all together. A reader of a cached version could start any of those, and every load waited for them.

## What was built

1. A replica has one part, or two if it fits no one tier. Its layout is fixed for life, and no file passes to another replica.
2. Only `--tier accel` promotes, as an ordinary load whose chunks happen to be local. A reader of a whole copy makes no plan at all.
3. A plain reader waits for a demotion only if it began that itself, has no room without it, or is behind a reader that could use the same tier.
4. The path belongs to the highest whole copy. An unfinished one never takes it from a whole one, which is what had undone the first fix of P24. A reader that is overtaken is admitted again.
5. Packing fills the accelerator, largest first, and wastes less than one file. In a tighter room it tries other choices, within a fixed amount of work.

The circle of imports around `replica.rs` had grown to 14 files. Moving two file names and the disk's threads cut it, and three smaller ones went too. Two pairs of files remain.

Without tests, the crate went from 13,857 lines to 13,491. The estimate was 900 fewer, but that gave up spreading.

## What it gave up

- With no room for a second copy in any tier, `--tier accel` evicts a spread version and fetches it again. That was [L14a](bugs/L14a-version-evicted-for-itself.md), whose fix had bred three more bugs.
- The old search shared out like shards with a megabyte to spare. Now only a whole file to spare is sure to do, unless there are at most thirteen.
- A reader beside a demotion may evict a version that a wait would have spared.

## Options that were dropped on paper

| option | why |
| --- | --- |
| The two parts as two replicas. | One lease, one path, one gate and one reservation must cover both, so "one or two" would move from the folders into admission and every load. 0.2.0's spread copies also have one record, and may have readers during an upgrade. |
| No demotion for a plain reader, and so no budget of 1 GiB. | The budget is now three lines. Without it, a small version would be dropped from the accelerator while RAM had room for it. |
| Moving the path under the ledger's lock whenever a copy goes. | The other copy must be hashed first. So a pinned version is sealed as for a reader, within a second. |

[How a node holds part of a version](parts-on-a-node.md) builds on this.

## What was checked

An outside check's `tiers` scenario kept every limit, and so did its `swap` at a quarter of its size. Three of its stretches found no breach in 8,852 calls and 242 faults. A version that the real 0.2.0 had
spread, pinned and leased was served and then promoted with storage gone, while its old reader went on. Each ran once, on a busy machine.

## A separate review

Three of the things given up were documented behaviour of 0.2.0. The first two rows ran on real agents: a version of 84 MB, spread over 100 MB of accelerator and 50 MB of RAM.

| case | 0.2.0 | as first built | now |
| --- | --- | --- | --- |
| Storage is down. `run --tier accel`, and then a plain `run`. | both served | the only copy was evicted, and both timed out | both served |
| The version is pinned, under `--tier accel --no-wait`. | 75 | 73, though an `unpin` would do | 75 |
| The unit tests of tight fits. | three pass, and one is expected to fail | replaced by one with a whole file to spare | as in 0.2.0, and that one too |

A pinned version was never lost.

**The rise is back,** only in place of evicting a version for its own sake. No file changes tiers, and no layout changes, but the files in the accelerator pass to the new replica.
Only its own readers, and loads that need its room or are behind them, wait for it. A subset must not rise unless the new copy wants all of its files.

| dropped on paper | why |
| --- | --- |
| Refuse, and keep the copy. | A `run` that worked would fail. |
| Evict only if storage answers. | It may fail a moment later, and an agent must serve what it has cached. |
| Never spread what the accelerator's cap could hold. | A new version would wait for the lease of the one that it replaces. |

**The search is back** as it was. So T18a and L14c are open again: they had been closed by refusing more. P24, P24a and H20f stay closed, and the circles stay cut.
But the crate is now about as large as before this change.

**Only `--tier accel` promotes.** That stays: a plain reader gets the same bytes at the same path, and sooner.

By reading, the check that gives a pinned version its path back counted as a reader, so an `unpin` and an `evict` during it were told that the version was loading. `evict` now waits for it.

**What held.** In each of 109 rounds on a real agent with storage gone, eight readers raced a promotion: plain, early, `--no-wait`, `--with` and `--tier accel`. About half of the rounds killed the agent, and two thirds pinned
the version before or during it. In 48 the version was spread, and rose. Every reader got the right bytes, every `evict` succeeded, and nothing was left in the tiers.

**Pins.** The test of two machines that share a home folder had been given two machine ids. Clones that have one id and one socket path, and share a state folder, are taken for one renamed machine: a new one inherits
the other's pins and deletes its list, which the other writes again only if it is running. This was found by reading, and has [since been mended](pins-in-one-file.md#clones).

**Not explained.** In those 48 rounds the log said nine times that the spread copy's gate had died, though no reader failed. A shorter run did not show it again.

The simulator's tests passed, and five stretches of an outside check found no breach in 9,686 calls and 255 faults.
