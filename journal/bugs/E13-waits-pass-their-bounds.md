# E13. Waits pass their bounds, or never end
Status: fixed

**Found by:** A separate test of the clients and the vLLM plug-in, by a model.

**How it showed:** After `open(early=True, timeout=3)`, a late file was still awaited after 40 s. Three requests for one adapter failed after 60, 120
and 180 s. A forked reader waited for a failed load for ever.

**Cause:** The deadline was dropped when `open` returned. Each request made its own try, in turn. The watcher ended with the process that opened the
version.

**Fix:** The version keeps the deadline, and so does its watcher. Requests share one try, which has one minute in all. The watcher finds forks by a
mapping that they inherit, and stays while any lives. Where the kernel has no `wchan`, a failed load ends the reader whether or not it waits.

**Test:** `test_the_timeout_of_an_early_open_bounds_the_whole_load` and `test_so_is_a_fork_whose_parent_has_done_with_the_model` in
`python/tests/test_early_paths.py`; `test_requests_for_one_adapter_share_one_try` in `python/tests/test_adapter_names.py`. No kernel without `wchan`
was run.

**Cost:** Closing a gated version reads the mappings of every process.
