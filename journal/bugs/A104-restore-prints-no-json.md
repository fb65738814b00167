# A104. `gc --restore --json` printed no JSON
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** It printed the bare version.

**Cause.** That path ignored the flag.

**Fix.** It prints `{"model": …}`.

**Test.** `a_restoring_prints_json_and_paths_that_nobody_read_are_listed_again`.

**Cost.** None.
