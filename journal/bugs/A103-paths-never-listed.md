# A103. Some unneeded paths were never listed
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** `gc` was stopped between freeing and printing. Or a freed file shared its folder with a kept one, or lay at the store's top.

**Cause.** A freeing ended before its paths were printed, and whole folders were claimed.

**Fix.** Files are judged one by one. A freeing stays unfinished until its paths have been printed to a reader, and for as long as a kept version borrows one of them.

**Test.** `paths_are_listed_once_they_are_unneeded_and_until_a_run_has_printed_them`, `a_restoring_prints_json_and_paths_that_nobody_read_are_listed_again`.

**Cost.** A run that is killed just after printing has its paths listed twice.
