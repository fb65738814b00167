# Bugs

One file for each bug found in or since commit fe1f93d: how it showed, its cause, its fix, its test, what the fix cost, and what a second person tried against it.
An id with a letter, such as W1a, is a relative that was found later. Those whose second line is not `Status: fixed` are the README's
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

## What is left to do

- **Each round of [testers](../testers.md) has found new bugs,** in the fixes too.
- **No fix has been tried** for P19a, P24a and R1e. Their files say what might work.
- **Promise 5:** [the fresh seeds](../../docs/limits.md#open-bugs) are not yet a million.
- **`scripts/test` has never run the checker's `crawl`,** which times real links, and [still fails now and then](../checking-the-fixes.md#the-projects-own-checker-on-58ed6a6). The simulator plays its cases there, to the same limit.
- **One check is looser than at first, by one chunk:** [the window after a slow first chunk](../changed-checks.md#the-deleted-tests).
- **Each attack on the security table has found something serious,** and the last needed no secret. A planner's steps still have no time limit, and `scripts/fuzz fleet` can find one that is too slow.
- **Not yet run on one final build:** every stretch of the project's checker on three seeds. The external judge's `swap` has not been timed.
- **Some later fixes were only read by a second person.** Each file's review says which.
- **0.2.0** is in the manifests, but not yet dated in the changelog.
- **One test failed once for no known cause:** `supervisor::it_does_the_same_as_process_1`, at a load of 83. It then passed some 3,000 times. 600 runs with pauses and timeouts of 10 to 400 ms all gave 124,
  and reading found no race. It had exited with 1 within 0.2 s. `unshare` itself does that if `/` has mode 000, or its child gets SIGKILL: both were shown.
