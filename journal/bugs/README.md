# Bugs

One file for each bug found in or since commit fe1f93d: how it showed, its cause, its fix, its test, what the fix cost, and what a separate review tried against it.
An id with a letter, such as W1a, is a relative that was found later. Those whose second line is not `Status: fixed` are the
[known issues](../../README.md#known-issues), and `scripts/test` checks that each has a test that is expected to fail.

| group | what went wrong |
| --- | --- |
| W | Wrong bytes, mixed versions and lost leases |
| L | Confirmed, and then lost |
| T | Success that was not true |
| S | Security |
| P | Loads that hang, fail or wait for another node |
| R | A domain reads a chunk twice |
| H | Crashes and hangs on one node |

Bugs that were found in or since 55530738 are grouped by the part that they are in.

| group | part |
| --- | --- |
| A | `gc` |
| B | Tags, `publish`, packs and sources |
| C | A reader's bytes and lease |
| D | Room on a node, the gate's service and local users |
| E | Engines and the Python package |
| F | Pins, evictions and rollouts |
| M | Reports, settings and the manual |
| N | Loads that hang, fail or wait for another node |
| Q | Checks |
| V | Volumes and the chart |

## What is left to do

- **Each round of [separate reviews](../reviews-on-real-processes.md) has found new bugs,** in the fixes too. The last made 40 finds, after 44.
- **No fix has been tried** for H20f, H39a, P24a, R1e and R16a, nor for what is left of P8d, P8g, P9c, R13, S7h and S19g. Their files say what might work.
- **Some cases have no test of their own,** though the known issues name them: parts of P6f, P7f, P8g, R16a and S19g, and remainders of H20e, H37a, L5r, L7c, P21b, R14, R15 and S19f, whose files say "fixed".
  The files of H39, H41, P15c, T12d, T23a and T23d admit slight remainders that are not listed at all.
- **Promise 5:** [the fresh seeds](../fresh-seeds.md) are not yet a million on one build, and the latest that failed are not traced.
- **`scripts/test` runs only five of the checker's stretches.** The others [last found](../checking-the-fixes.md) a bug in `rollouts` ([L8s](L8s-waiting-rollout-is-blamed.md), fixed), and `crawl`, which times real links, fails on about one seed in five.
- **An agent panics if a new thread cannot get its stack,** as when its address space is capped. Promise 14 makes no exception for that, though the checker does. A failed allocation is D16b.
- **Two first reproductions did not say fixed on da872ac,** on an overloaded machine, and copies of them then did: H3's, probably for a starved etcd, and L10's, for no known cause.
- **Two checks are looser than at first:** [the window after a slow first chunk](../changed-checks.md#the-deleted-tests), by one chunk, and [the simulator's rule of keeping quiet](../changed-checks.md#checks-that-changed-after-3ff2a59), for several versions.
- **Each attack on the security table has found something,** most lately [S21](S21-errands-for-unpublished-files.md) and [S7h](S7h-flood-under-tls-alone.md). A planner's steps still have no time limit, and `scripts/fuzz fleet` can find one that is too slow.
- **The external judge's `swap` has not been timed.**
- **Some fixes were only read by a separate review.** Each file's review says which. Many of the older files do not say who found their bug.
- **One test failed once for no known cause:** `supervisor::it_does_the_same_as_process_1`, at a load of 83. It then passed some 3,000 times. 600 runs with pauses and timeouts of 10 to 400 ms all gave 124,
  and reading found no race. It had exited with 1 within 0.2 s. `unshare` itself does that if `/` has mode 000, or its child gets SIGKILL: both were shown.
