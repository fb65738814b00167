# L6a. Turning off one memory tier deletes the other part of a spread version
Status: fixed

**How it showed.** After one start with `--accel-size 0` or `--ram-size 0`, a version that had lain in both was fetched again.

**Cause.** A part that could not be taken up was removed at once.

**Fix.** It is charged and kept, like a copy on disk that cannot be read, until it is evicted or a load needs its room. That is logged.

**Test.** `crates/cache/src/tests/flags.rs::a_spread_version_outlasts_a_spell_with_either_of_its_tiers_off`, which fails without the fix.

**Cost.** The part counts as used, though `ls` does not list it. When its room is needed it goes even if the version is pinned. The pin stays.

**Review.** A spread version that was leased and pinned kept both parts through a start with each tier off, and came back leased. Loading it whole into one
tier meanwhile gave the right bytes, and `evict` then left no file.
