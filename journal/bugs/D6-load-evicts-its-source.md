# D6. A part or a difference evicts its own source, and a rollback keeps the bad version
Status: fixed

**Found by** separate tests of one node, the core and the manual, by a model.

**How it showed.** `--only f0 --tier accel` evicted the spread version, and then fetched `f0`. A resumed difference evicted its base. After a rollback, the next step read 20 MB instead of 33 kB.

**Cause.** A copy that could not rise was evicted whole. Only a new difference was checked for free room. Going back to a version replaced nothing.

**Fix.** A spread copy serves the parts that it has in the accelerator. Otherwise a source is trimmed last, by the fewest files. Admission lets a difference displace only differences.
The policy counts a version as left once an older one of its name is used.

**Test.** In `crates/cache/src/tests/needs.rs`: `a_spread_version_gives_any_file_to_the_accelerator_with_no_fetch`, `a_difference_that_is_resumed_evicts_no_version` and `after_a_rollback_the_newer_version_goes_first`.

**Cost.** Of two versions of one name that are used by turns, the one not used last goes before other models, unless it is the newer and has a live rollout.
