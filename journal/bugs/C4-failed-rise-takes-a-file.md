# C4. A failed rise took a leased file
Status: fixed

**Found by** a separate test of one node, by a model.

**How it showed.** A part's file was absent for a second, and `run` exited with 0.

**Cause.** A reader could claim the new copy before the rise had ended.

**Fix.** Nobody is admitted to a version while it rises.

**Test.** `crates/cache/src/tests/rising.rs::no_reader_gets_a_file_that_a_failed_rise_would_take_back`.

**Cost.** Such a reader waits for the move.
