# Drawing features together

A review of 0de7aac found some twenty bugs by reading, and most lay where two features met. Each feature had its own tests, and the
checker's storms drew faults but few features. So the checker has [a stretch](../testing/checker/cases/combinations.py) that mixes them.

## Decisions

| question | options | choice, and why |
| --- | --- | --- |
| Where does it run? | The simulator; the lab's `chaos`; the checker | The checker. The bugs were in files, sockets and processes, which the simulator lacks. Tampering and an unprivileged agent need root, and the checker already had early readers, `--with` and a judge. |
| One long storm, or bursts? | | Bursts of 24 draws, after each of which everything must end. In a storm, the next eviction or restart would free a stuck request before its deadline. |
| Which refusals are right? | Any that `run` gives; only if the bytes exceed the caps; only if no placement fits | The last, by trying every placement. Files are whole MiB and caps have half a MiB more, so bookkeeping never decides. About three runs in ten are rightly refused. |
| When is a file tampered with? | At any time; only when no reader is there | Only when no `run` on that node wants the version, since a reader under a write is beyond help. A prefetch may be filling it. |

## What it finds at 0de7aac

Seeds 1 to 12, with `--only combinations --seconds 80`: about 2,000 runs in all. Every seed failed.

| known bug | seeds, of 12 |
| --- | --: |
| Versions that fit together are refused as too large | 11 |
| A prefetch that only waits for space stops the scrub | 11 |
| Mending a file follows a link, and overwrites a file outside the tier | 8 |
| A write through a mapping reaches later readers | 7 |
| After the scrub meets a deleted or replaced file, an unprivileged agent's loads fail | 3 |
| Versions that fit together are retried for ever, without `--tier` | 2 |
| A half-filled file is deleted, and readers get wrong bytes | 1 |

We told these apart by their symptoms and by the draws before them, and did not trace each one.

**It found one more.** A plain write to a half-filled file, in a chunk that had already landed, reached readers with exit 0 (seeds 4 and 6).
The next load fetched only the other chunks, and called the file finished. That broke promise 1. Watching files without a break cured it too.

**It did not find** four that lie within what it draws. Each needs a narrow order of events, and has a test of its own:

- the same endless retry under `--tier accel`, which did show once on a later commit;
- a compile cache that blocks the load that its own model waits behind;
- an early reader that is stranded by a restart in the middle of a promotion, which at these sizes takes milliseconds;
- a paused watcher that stops a healthy server.

It does not draw hostile users, manifests, credential helpers, short digests or distant storage, or `run` as process 1.

The same 12 seeds passed once those bugs were fixed, and so did seeds 13 to 30 for 100 s. `scripts/test` plays seed 1 for 40 s.
Another 54 seeds passed for 100 s each, about 17,700 loads in all: 7101 to 7118 at e39a079, 7301 to 7324 at 89aa6a1, and 7501 to 7512 at 6963245.
