# B8a. `tag` passes a wholly deleted version where absence is answered with 403
Status: fixed

**Found by** a separate test of what the documents admit, by a model.

**How it showed.** With a login that may not list, `tag` warns and exits with 0.

**Cause.** Every request gets the answer that a login gets which may tag but not read, and that is promised to work.

**Tried.** No request tells the two apart. A listing would, but is what the login lacks.

**Narrowed.** Where AWS explains a denial, it names `s3:ListBucket` for an absent file, and that now counts as 404. The wording is from users' public reports, and only a mock was run: `test_tag_sees_a_lost_folder_where_the_denial_is_for_not_listing`. With a bare 403, both logins get the same answer to every request, and we wrongly concluded that no fix was possible.

**Fix.** Both are refused, with 77. A denial only warns where it cannot stand for absence: the store answers 404 beside that file, or a listing shows it. A login that may neither read nor list its version's folder must give `--allow-incomplete`.
That breaks with 55530738's manual, which promises such a login both a warning and a refusal of lost files. We kept the half that guards `prod`.
The same excuse had let three more through: a denied manifest, one that cannot be loaded, and an archived file. Those fail too.

**Test.** In `python/tests/sources/test_vouching.py`: `test_tag_sees_a_lost_folder_where_absence_is_denied` and the three after it.

**Cost.** Two requests for each folder with a denied file. `gc --restore` makes the same check.
