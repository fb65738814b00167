# M7. Five defaults are unsafe
Status: open

**Found by** a separate test of the manual, by a model.

**How it showed.** An exported `CHAINLOAD_SELECT` narrows `evict --fleet` in silence. `gc` without `--delete-files` forgets our own uploads. `--base` fails a `publish` that succeeded, and prints no version. `run` replaces the `{}` of a JSON argument. The quickstart's `--include` drops a chat template.

**Cause.** Each is covered only by a sentence in the manual, or by nothing.

**Tried.** Nothing yet.

**Test.** `python/tests/sources/test_refusals.py::test_a_base_whose_files_have_gone_hides_no_published_version`. The other four have none.
