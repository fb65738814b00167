# Bugs

One file for each bug found in or since commit fe1f93d: how it showed, its cause, its fix, its test, what the fix cost, and what a separate review tried against it.
An id with a letter, such as W1a, is a relative that was found later. Those whose second line is not `Status: fixed` are the
[known issues](../../docs/known-issues.md), and `scripts/test` checks that each has a test that is expected to fail.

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
| K | The fleet's record, as 0.4.0 admitted it |
| M | Reports, settings and the manual |
| N | Loads that hang, fail or wait for another node |
| Q | Checks |
| V | Volumes and the chart |

## What is left to do

Where a fixed bug's file admits a remainder, it says whether that is gone, which open bug has it, or why it breaks no promise.
Each round of [separate reviews](../reviews-on-real-processes.md) has found new bugs, in the fixes too.

**Leads,** from reading. No run has shown them.

- A chunk may be read twice after a late join by a member that has left again ([R14](R14-late-join.md)), or if the fleet's planner changes during a census ([R4](R4-census-misses-a-chunk.md)).
- An entry that is replaced may lose readers whom only an NFSv4 ACL names ([L7c](L7c-strict-umask-locks-agents-out.md)).
- An agent may panic at its start, where it should exit with 1, if another process takes the last thread in that instant ([H12a](H12a-no-thread-at-start.md)).
- An idle copy may be evicted in vain if the gate's service dies in the second before ([D4b](D4b-load-waits-for-a-flag.md)).

**Gaps in the checks.**

- [The fresh seeds](../fresh-seeds.md) are not yet a million on one build. Those that fail are [N10](N10-fresh-seeds-fail.md).
- `scripts/test` runs only some of the checker's stretches. It leaves out `crawl`, which [failed on about one seed in five](../checking-the-fixes.md) by [P5](P5-collapsed-holder.md) and [P6](P6-collapsed-loader.md).
- Two checks are looser than at first: [the window after a slow first chunk](../changed-checks.md#the-deleted-tests), and [the simulator's rule of keeping quiet](../changed-checks.md#checks-that-changed-after-3ff2a59).
- A planner's steps have no time limit, and `scripts/fuzz fleet` can find one that is too slow. The external judge's `swap` has not been timed.
- Some fixes were only read by a separate review, and many older files do not say who found their bug.

**Failures with no known cause,** each on an overloaded machine, and not seen again.

- `one_targets_bad_view_…` once hung for 300 s, and [could not be made to again](../the-suite-under-load.md#before-030).
- The first reproductions of H3 and L10 did not say fixed on da872ac. Copies of them then did.
- `supervisor::it_does_the_same_as_process_1` once exited with 1 within 0.2 s, and then passed some 3,000 times. 600 runs with pauses and timeouts of 10 to 400 ms all gave 124, and reading found no race.
  `unshare` itself does that if `/` has mode 000, or its child gets SIGKILL: both were shown.
