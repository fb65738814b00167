# B300. A download that resumes in ranges repeats its first bytes
Status: fixed

**Found by** a separate test by a model, at the limits. 0.4.0 has it too.

**How it showed.** A mirror ignored `Range`, the connection broke, and the next try got ranges. A sound source was called damaged, with 65.

**Cause.** The ranges began at 0.

**Fix.** They begin after what has been passed on.

**Test.** `test_a_download_that_begins_whole_goes_on_in_ranges`.
