# H14. One silent connection hangs `publish`, `tag` and `versions` on a bucket
Status: fixed

**How it showed.** They still waited after 90 s, and would have for a day.

**Found by** the first reviews, of fe1f93d.

**Cause.** Only reads had a timer.

**Fix.** Every other request to a bucket is given up after 30 s of silence, plus a second for each 16 KiB that it sends. It is
then tried again, now also for `--upload` and for a short digest.

**Test.** `python/tests/sources/test_odd_stores.py::test_a_silent_connection_to_a_bucket_is_given_up_and_the_command_goes_on`,
which fails without the fix.

**Cost.** A bucket that always needs over 30 s to list or write now gives an error.

**Review.** A bucket went silent in the middle of its headers, and of its body. `tag`, `versions` and `resolve` each went on after 31 s. `scripts/test-clouds` passes.
