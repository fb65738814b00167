# H13a. A file that was deleted just as the agent opened it failed the load
Status: fixed

**How it showed.** `early::files_that_are_deleted_while_they_fill_are_fetched_again_by_the_same_load` failed about once in 25 runs on a busy machine, with "cannot write to its tier".

**Cause.** A file gets its name, and then its watch. A deletion between the two was an error, where any later one is mended.

**Fix.** The file is opened a second time. That test now also counts a file only once its deletion has succeeded.

**Test.** `crates/cache/src/tests/tiers.rs::a_file_that_is_deleted_as_it_is_opened_fails_no_load`, which fails without the fix.

**Cost.** None.

**Review.** In 26 loads on a real agent, root deleted every filling file 300 times in a row, and none failed. A second deletion, within the second opening, would still fail the load. The changed cluster test is stricter:
it goes on only after a deletion that succeeded.

**What it left.** Root is not defended against, and two deletions within one opening are no accident. The load fails, with no wrong byte.
