# B8a. `tag` passes a wholly deleted version where absence is answered with 403
Status: fixed

**Found by** a separate test of what the documents admit, by a model.

**How it showed.** With a login that may not list, `tag` warns and exits with 0.

**Cause.** Every request gets the answer that a login gets which may tag but not read, and that is promised to work.

**Tried.** No request tells the two apart. A listing would, but is what the login lacks.

**Narrowed.** Where AWS explains a denial, it names `s3:ListBucket` for an absent file, and that now counts as 404. The wording is from users' public reports, and only a mock was run: `test_tag_sees_a_lost_folder_where_the_denial_is_for_not_listing`. With a bare 403, both logins get the same answer to every request.

**Tried again, and undone.** Both were refused, with 77. That broke promise 99 for a login that has rights only on tags and records, as the manual allows.

No fix is possible. Take a whole version and that login, and a deleted version and a login that may read but not list. Both get the record, and a bare 403 for every file, for a name that never existed, and for every listing. Promise 99 demands 0 for the first and 65 for the second. A lost manifest is the same case.

**Narrowed again.** Of that attempt, what is certain stays. `tag` fails for a denied file that the listings of all its places lack, an archived file, and a manifest that cannot be loaded.

**Fix.** The promise changed. `tag` exits with 77 if it may not read the manifest or a file, and a login that may only tag needs `--allow-incomplete`. The guesses from listings and endings are deleted. See `test_tag_sees_a_lost_folder_though_it_may_not_list` in `python/tests/sources/test_vouching.py`.
