# B8a. `tag` passes a wholly deleted version where absence is answered with 403
Status: open

**Found by** a separate test of what the documents admit, by a model.

**How it showed.** With a login that may not list, `tag` warns and exits with 0.

**Cause.** Every request gets the answer that a login gets which may tag but not read, and that is promised to work.

**Tried.** No request tells the two apart. A listing would, but is what the login lacks.

**Test.** `python/tests/sources/test_vouching.py::test_tag_sees_a_lost_folder_where_absence_is_denied`.
