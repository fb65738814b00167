# L7b. A folder that an earlier build had published was lost with the record
Status: fixed

**How it showed.** A version was published by fe1f93d, then from a copy by this build, which listed both folders, and then from a third by fe1f93d.
With both copies deleted, loads failed with 65, though the first folder was whole.
**Cause.** A publisher took the folders of the old record into the new one, but wrote notes only for its own. So nothing could mend the record of those.
**Fix.** It also writes a note, and its trail, for each place of the record that has none.
**Test.** `crates/store/tests/store/catalog.rs::a_place_from_before_notes_outlives_its_record_once_another_has_been_added`, which fails without the fix.
**Cost.** One more read for each `publish`, and one more listing if the version exists.

**Review.** A separate review published up to five copies in five orders of the two builds, and loaded from each copy alone. All loaded, but for one whose record fe1f93d had
overwritten before this build ever saw it.
