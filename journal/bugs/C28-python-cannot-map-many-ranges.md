# C28. Python's `open` raises a bare `OSError` for many ranges
Status: fixed

**Found by** a separate test of the clients, by a model.

**How it showed.** 40,000 ranges were loaded, and `open` then said that it could not allocate memory.

**Cause.** Each run of pages takes two mappings, and the default `vm.max_map_count` is 65,530.

**Fix.** `Sparse` gives its mappings back, and raises a `BadRequest` with the remedy.

**Test.** `test_more_ranges_than_the_kernel_maps_are_refused` in `python/tests/test_parts.py`.

**Cost.** The refusal comes only after the load.
