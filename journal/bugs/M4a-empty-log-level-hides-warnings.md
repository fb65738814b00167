# M4a. An empty log level hides every warning
Status: fixed

**Found by** a separate test of the operator's tools, by a model.

**How it showed.** With `CHAINLOAD_LOG_LEVEL` empty, as from a template's unset value, no refused load was logged.

**Cause.** The library reads an empty level as `error`.

**Fix.** It is refused, as any other word that is no level.

**Test.** `test_an_unknown_log_level_is_refused` in `python/tests/test_history.py`.
