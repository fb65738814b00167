# B201. `prefetch` and `pin` did not wait for a store that was not mounted yet
Status: fixed

**Found by** a reading of what [T12g](T12g-never-mounted-store-fails-loads.md) had left, by a model.

**How it shows.** `--store` has been a bare mount point since the agent started. `run` waits, but `prefetch`, and `pin` of a tag, exit with 1 and name the empty directory.
If the node has the version cached, `prefetch` exits with 66 and wrongly says that it is not published.

**Cause.** Both look up their version before they begin, and only a load repeats a failed step (`crates/agent/src/loads/unmounted.rs`).

**Fix.** Both repeat a request that the agent has refused for want of the mount, and say so once. `prefetch --timeout` ends that. `pin` has none, and every command must answer within a minute, so it exits with 124 after 45 s.
To the agent, a record that such a store lacks is an outage (`Store::doubting_absence`), so a cached version is staged, and a bare mount point with a stray file in it counts too.

**The fix bred a bug,** which a separate test found: a cached digest under a mistyped name was recorded as a rollout. The name must now be one that the node or a peer has confirmed (`test_a_mistyped_prefetch_waits_for_the_mount_and_is_then_refused`).

**Test.** `test_prefetch_and_pin_wait_for_such_a_store_too`.

**Cost.** Where nothing was ever published, and on a node that is run with an empty store, they wait for a wrong digest or tag, as `run` does.
