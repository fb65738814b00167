# P18b. The agent emptied a folder outside the tier, through a link that root had planted
Status: fixed

**How it showed.** Root replaced a replica's `early/` with a link to another folder of the agent's user. The next `run --early` deleted all that was there.
Through a link in the place of `arrived/` or `filling/`, files that had a number for a name were deleted.

**Cause.** The top of `early/` was looked at with a slash at its end, which follows a link. The two other removals did not look at the way.

**Fix.** `early/` is made a real folder first, and those removals leave alone what lies behind a link.

**Test.** `crates/cache/src/tests/mishaps.rs::nothing_is_removed_or_made_through_a_link_in_the_place_of_one_of_a_replicas_folders`, which fails without each of the three changes.

**Cost.** One `stat` for each file at a restart, and two for each that goes bad.

**Review.** 30 times, one of six folders of a spread early load was swapped for a link, in both tiers, with or without a restart. Nothing outside changed, and the next reader got the right bytes.
