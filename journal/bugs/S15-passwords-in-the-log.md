# S15. Passwords in an etcd URL or a bad config line reach the log
Status: fixed

**How it showed.** A login in `--etcd` was logged with each failure, and a syntax error in the config file printed its line.

**Found by** the first reviews, of fe1f93d.

**Cause.** URLs and lines were repeated as given.

**Fix.** An etcd URL with `@` is refused without being repeated. A syntax error gives only the line's number and what is wrong.

**Test.** `python/tests/sources/test_odd_stores.py::test_a_password_in_the_settings_is_never_shown`, which fails without the fix.

**Cost.** An agent with such a URL no longer starts. The login in it was never used.

**Review.** etcd passwords with a comma or a slash, and six mistyped stores, were tried. Only stores that are no URL with a password, such as `me:pw@host`, are repeated, as the directory or address that they spell.
Nine more URLs and flags with a password or a signature, and three config files, showed it nowhere.
