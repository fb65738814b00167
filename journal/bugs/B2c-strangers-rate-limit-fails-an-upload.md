# B2c. A limit on strangers fails an upload that has a login
Status: fixed

**Found by** a separate test of the store's fixes, by a model.

**How it showed.** The hub answered 429 to requests with no token, and `publish --upload` exited with 1.

**Cause.** The fix of B2a asks once with no login. It passed that error on, and shared the pause with the requests that had one.

**Fix.** A stranger has pauses of its own. A source that keeps limiting it is not shown to be public, so the copy is private.

**Test.** `test_a_limit_on_strangers_fails_no_upload_that_has_a_login`.

**Cost.** A limit of under ten minutes is still waited for. `--uploads-guarded` skips the question.
