# W14b. A file that moved while its folder was measured counted twice, or not at all
Status: fixed

**How it showed.** Once, at a load of 170, the cache's test of random histories said "ram: 270336 there, 245760 charged". The history passed when it was run again.

**Cause.** The books were right, and the check was wrong. A demotion moved its last file from `filling/` to `model/` while the check walked the tier, which counted it in both.
With pauses before the move and in the walk, 6 of 111 runs of that history failed, 3 with the same two numbers. Counted by inode, none was over its charge.

The cache had the opposite fault, which was found by reading. It lowers an unfinished copy's charge to what a walk finds, once nobody claims it. The threads that finish a file or withdraw
a rotten one have no claim, so the walk could miss that file. The tier could then pass its cap by that much, until the copy was loaded again or evicted.

**Fix.** No file moves while the cache measures a copy. The check counts each inode once, at the largest size seen, and its limits are as they were. The check of caps in `crates/cli/tests/cluster/pressure.rs` counts by inode too.

**Test.** In `crates/cache/src/tests/measuring.rs`: `an_unfinished_copy_is_charged_for_a_file_that_moves_as_it_is_measured` and `the_check_of_the_books_counts_a_file_once_under_two_names`, which each failed 10 times of 10 without the fix.
`the_check_of_the_books_finds_one_page_that_is_not_charged` shows that the check is as strict. The history is among the saved cases.

**Cost.** None in a load. A move waits for the walk of a copy whose load has ended, and that walk for a move.

**Review.** The first test failed with the lock taken out. With a cache that charged one page too little, the test of histories failed 3 runs of 3 by the old check and by the new.
With the true cache it passed 375 runs of 375, twelve at a time on two cores of a machine at a load of 60 to 100. By reading, nothing that moves a file waits for the ledger's lock.
