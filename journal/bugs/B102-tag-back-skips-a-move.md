# B102. `tag --back` overwrites a later tag, and repeating it returns to the bad version
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** While it checked its version's files, another `tag` was confirmed. The tag went one, two, three, one. And after exit code 74, the repeat that the manual advised went forward again.

**Cause.** It did not look again before it wrote, and it was a toggle.

**Fix.** Its move depends on the last one being that which it saw: see [the design](../fenced-moves.md). A move says that it went back, and another `--back` then moves nothing.
A denied or damaged move in the history fails it, where it was passed over. A move by an earlier release between two of ours is now in the history.

**Test.** `python/tests/sources/test_tag_histories.py::test_back_fails_if_the_tag_has_moved_since_it_looked`, `test_back_goes_to_the_last_other_version_and_passes_over_failures_and_removals` and `test_the_history_has_an_earlier_releases_move_between_two_of_ours`.

**Cost.** A second `--back` no longer goes forward.
