# A9. After one 409, `publish` confirmed a version that stayed retired
Status: fixed

**Found by** a separate comparison with other services' behaviour, by a model.

**How it showed.** The next `gc` deleted its files.

**Cause.** A refused write counted as a turn, and the next try compared only places and packs.

**Fix.** It compares the date and the retirement too.

**Test.** `one_conflict_leaves_no_published_version_retired`.

**Cost.** None.
