# T5e. `ls` says that nobody holds a version while its disk is off
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** An agent restarted while its disk hung. `ls` and `ls --fleet` left out the version that was staged there, said nothing of it, and exited with 0.

**Cause.** Each node reports that it cannot vouch for what it holds, but only `gc` read that.

**Fix.** `ls` names each such node, with the cause. With `--fleet` or another scope it counts like one that did not answer, so the exit code is 1 unless `--at-least` excuses it.
Plain `ls` says the same but still exits with 0, since scripts use it to see whether the agent is up.

**Test.** `test_a_listing_says_that_a_disk_is_away`, which fails without the fix.

**Review.** At first a memory tier that had been switched off failed the listing too, and so the chart's uninstall hook, though that had evicted everything.
Such a tier is now only named, since it fails no `evict` either (`test_a_memory_tier_that_is_off_fails_no_listing`).

**Cost.** One dead disk fails `ls --fleet` until it is mended, or taken out of the agent's flags and forgotten.
