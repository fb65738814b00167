# E16. Python's `publish` and `prefetch` hide warnings
Status: fixed

**Found by:** A separate test of the manual, by a model.

**How it showed:** The command warned that a file was not in the format of its name, and `chainload.publish` showed nothing.

**Cause:** Only lines that begin with `warning` were logged as warnings, and the libraries' begin with `WARN`.

**Fix:** Both count, and so do errors that the command outlives.

**Test:** `test_every_warning_of_the_command_is_logged_as_one` in `python/tests/test_publishing.py`.

**Cost:** None.
