# R10b. A lone agent warns, once for each chunk, when it loads a version that it has just evicted
Status: fixed

**How it showed.** `evict` and then `run` of 62 chunks gave 62 warnings that the domain "has read chunks from storage again". That was true, and within promise 5.

**Cause.** Every second read was a warning, whatever its proof.

**Fix.** An agent that has logged a proof that no copy is left does not warn of that many reads of that version. `storage_rereads_total` still counts them.

**Test.** `crates/cli/tests/cluster/local/meetings.rs::loading_a_version_that_was_just_evicted_is_no_cause_for_a_warning`, which fails without the fix.

**Cost.** None. Only a planner has the proof, and remembers it for 64 versions. So other members of a domain may still warn, truly, of their own second reads.

**Review.** One version, or two in turns, gave no warning. A set of two gave 28 in 8 loads, since only one proof was remembered. Now it gives none: `loading_a_set_that_was_just_evicted_is_no_cause_for_a_warning` fails without that.
Another person saw that fail too, and loaded and evicted a set of three five times, with no warning.
