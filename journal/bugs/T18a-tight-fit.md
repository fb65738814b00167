# T18a. A set that would only just fit over both memory tiers may be refused
Status: open

**How it showed.** Twenty files of 110 pages and twenty of 100, with caps that leave no page to spare. It proved far more common than that: see the table.

**Cause.** Placement is a subset sum, and the search stops after 8,192 spare steps, as it runs under the cache's lock. It spent them on equal files, and on branches that could not end well.

**Fix.** Equal files are tried together, and a branch is left once the files that must move cannot have room. Of 200 versions of each kind (16, 40, 200 and 1,200 files), in the room that a random sharing of their files takes,
these many were refused:

| files | no page to spare | 1 MiB to spare | 64 MiB to spare |
| --- | --- | --- | --- |
| of three sizes | 153, now 15 | 158, now 0 | 114, now 0 |
| within 8% of each other | 161, now 0 | 140, now 0 | 121, now 0 |
| of any size up to 1 GB | 16, now 9 | 0 | 0 |

**Still open.** No bounded search can be exact: with no page to spare this is the partition problem, which is NP-complete. A table of sums was tried on its own, for 640 GB in 1,200 files. It must count files too, since each that moves leaves a link behind.
Filling it took 10 s and 156 MB, with no placement read off it yet, where the search runs under the cache's lock at each look at the queue.
Of many versions, not every choice of those that lie wholly in the accelerator is tried. The refusal is at once, and says what to change.

**Test.** In `crates/cache/src/tests/places.rs`: `what_would_only_just_fit_is_admitted`, which was expected to fail before the fix, `shards_of_few_sizes_or_like_ones_are_shared_out_with_a_megabyte_to_spare`,
and `the_search_leaves_no_branch_in_which_eleven_files_would_fit`. `files_of_unlike_sizes_are_shared_out_with_no_page_to_spare` is expected to fail.

**Cost.** The longest search took 13 ms in a debug build, and 6 ms before.

**Review.** Of 20,000 sets of up to four versions that were known to fit, with pages of three sizes, 19 were refused, none was said to never fit, and no layout passed its room. `what_would_fit_is_never_said_to_never_fit` had ceased to reach a search that gives up. It now draws a version for which it does, and fails if that is called `NeverFits`.
By another reading that test is stricter: it demands `TooTight`, and its old case must now load. The six parts of `nor_does_it_for_a_large_set_in_any_order` have the old assertion, all six pairs of its parameters, and 402 cases for 400.
