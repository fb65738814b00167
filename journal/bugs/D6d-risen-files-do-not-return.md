# D6d. After a part has risen, a wider load may still evict its own files, or be refused
Status: open

**Found by** two separate tests of the cache's fixes, by models. It is what the fix of [D6c](D6c-whole-load-after-a-parts-rise.md) leaves, and is older than that.

**How it shows.** Nine files of 2 MiB are spread over tiers of 12.5 and 10.5 MiB, with no disk. Some rise with `--only` and `--tier accel`. A plain `run` then does this:

| meanwhile | files in memory | outcome |
| --- | --- | --- |
| The rise has trimmed one file. | 8 | It fetches all 9. |
| A reader leases one file of the part that rose. | 9 | It fetches 7. |
| The version has been pinned. | 9 | It exits with 73. |

**Cause.** `plan_return` joins the two copies only if the risen files are all that the old one lacks, and `find_return` only if nothing holds any of the source.

**Attempt.** The first condition was dropped, and the second let a pinned or leased source pass. That was built and run, and all three cases ended as before.
By reading, `check_own_room` refuses the pinned load before a return is considered. Why the other two found no return was not traced.
It would also have been unsafe, since it might move a leased file. The planner knows nothing of returns, nor of rises: see [L14c](L14c-rise-is-not-planned.md).

**With no rise.** An outside checker met the 73 in 2 of 4 runs, 5 times in 1,529 checks of those two. Two parts of a 9 MB version lay in two copies, 2.25 MB in an accelerator of 5 MB and 4.95 MB in 7 MB of RAM, and the version was pinned.
A copy's layout is fixed, so neither can widen to the whole, and a third has no room beside them. A cure must move pinned files, or let a copy change the tier of a file that it has not begun. Neither was built.
It met it again in its next run, 4 times in 926. With `--no-wait` the code is now 75 ([D404](D404-own-pin-is-said-to-never-fit.md)), but the load is still refused.

**Weighed, and not built.** One move could replace both the rise and the return: make a new copy whose layout leaves each file in the tier where it lies, and rename the files into it.
It needs a packing with fixed files, a rule for files that both copies have, and recovery from a crash between any number of copies. And a server with no lease would lose a pinned part's files meanwhile, as in L14c.

**Test.** `test_files_that_have_risen_return_in_any_case`, whose three cases are expected to fail, as is `crates/cache/src/tests/needs.rs::a_pinned_version_whose_parts_lie_in_two_copies_loads_whole`.
