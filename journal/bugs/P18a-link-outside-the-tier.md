# P18a. A placeholder could be made outside the tier, through a link that root had planted
Status: fixed

**How it showed.** Found by reading, and then shown by the test. The fix of P18 brought it in.

**Cause.** `Linker` remembered the folder that it had readied by its path alone, which is the same in both memory tiers.

**Fix.** It remembers the tier too.

**Test.** `crates/cache/src/tiers/files.rs::a_folder_that_is_ready_in_one_tier_is_not_trusted_in_the_other`, which fails without the fix.

**Cost.** None.

**Review.** Swapped six folders of a half-loaded, spread version for links, in either tier and both, with and without a restart. No placeholder was made outside, but files there were deleted: [P18b](P18b-files-removed-through-a-link.md).
