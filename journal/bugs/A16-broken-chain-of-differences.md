# A16. `gc`, or a second `--base`, broke a chain of differences, and agents blamed storage
Status: fixed

**Found by** a separate test of the manual, by a model.

**How it showed.** A node some steps behind loaded whole, and raised the counters of storage's errors.

**Cause.** An index names earlier steps, which both commands deleted.

**Fix.** A node checks that earlier steps are still there before it takes them. A second `--base` rewrites later indexes before it deletes the difference that they named.

**Test.** `test_a_step_that_gc_has_freed_is_no_fault_of_storage` and `test_a_difference_that_is_published_again_still_serves_later_steps`.

**Cost.** A node that is several steps behind reads one byte of each earlier step. One that is behind a freed step still loads whole.
