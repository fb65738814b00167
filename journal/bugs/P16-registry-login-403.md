# P16. A registry login that is refused with 403 is never renewed
Status: fixed

**How it showed.** Every load from the repository failed until the agent was restarted, even after `docker login`.

**Found by** the first reviews, of fe1f93d.

**Cause.** Only 401 led to a new login.

**Fix.** After a 403 to a kept login, the request is made once without it. The registry's 401 then leads to a new login as usual.

**Test.** `python/tests/sources/test_layers.py::test_a_login_that_is_refused_with_403_is_renewed`, which fails without the fix.

**Cost.** A few more requests before a real refusal is reported.

**Review.** The first reproduction was rerun, and the fix was otherwise only read. Nothing was found.
