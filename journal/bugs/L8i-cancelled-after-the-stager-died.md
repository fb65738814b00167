# L8i. A replaced rollout goes on, if its replacement was found spoilt and whoever then staged it dies at once
Status: open

**How it showed.** One target found a version spoilt. Its files were mended, and another target staged it and was killed before it had deleted the earlier rollout. `--cancel` of the new one left the earlier one in force,
against promise 37. By reading, so does the new one's expiry. No release had this.
**Cause.** The registry records that the version was found spoilt ([L8h](L8h-cancelled-while-the-target-is-away.md)). It learns that it was staged only from a target that has done so, up to 7 s later.
**Still open.** No fix was tried. The window cannot be closed, only shortened, or hidden from surveys as in [L8g](L8g-ending-deleted-too-late.md). To take silence for staging would be L8h again, which ends a good rollout.
It takes the death of every target that staged it. One that comes back, or any other that stages it, ends the earlier rollout, if the new one is still there. Otherwise `status` lists the earlier one, and `--cancel` ends it.
**Test.** `crates/cli/tests/cluster/registry/replacements.rs::a_version_that_was_mended_replaces_the_last_though_the_target_that_staged_it_dies` is expected to fail.
