# M4. Bits are read as bytes, and an unknown log level turns the log off
Status: fixed

**Found by** a separate test of the manual, by a model.

**How it showed.** `--max-storage-rate 40Mb/s` allowed eight times that. `--log-level warning` hid even errors.

**Cause.** Units ignored case, and any word passed for a module's name.

**Fix.** Both are refused. `40mb` is still bytes.

**Test.** `bits_are_not_taken_for_bytes` in `crates/cli/src/units.rs`, and `python/tests/test_history.py::test_an_unknown_log_level_is_refused`.

**Cost.** `640Gb`, meant as bytes, must be respelt.
