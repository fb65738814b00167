# B201. `prefetch` and `pin` do not wait for a store that is not mounted yet
Status: open

**Found by** a reading of what [T12g](T12g-never-mounted-store-fails-loads.md) had left, by a model.

**How it shows.** `--store` has been a bare mount point since the agent started. `run` waits, but `prefetch`, and `pin` of a tag, exit with 1 and name the empty directory.
If the node has the version cached, `prefetch` exits with 66 and wrongly says that it is not published.

**Cause.** Both look up their version before they begin, and only a load repeats a failed step (`crates/agent/src/loads/unmounted.rs`).

**Tried.** Nothing for these commands. T12g has why an empty directory cannot count as an outage everywhere.

**Test.** `test_prefetch_and_pin_wait_for_such_a_store_too`.
