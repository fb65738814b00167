# D7a. A reader that does not say that it has a lease waits for that lease
Status: open

**Found by** reading the fix of [D7](D7-load-waits-for-its-own-version.md), by a model.

**How it showed.** A Rust program, or a `run` inside another, asks for a part that cannot fit beside its own lease. It queues until its timeout, naming the version.

**Cause.** The agent knows of a reader's leases only by `has_lease`, which only Python sets by itself.

**Fix.** None yet. The request could list its leases, or the agent could compare each lease's process and mark with the asker's.

**Test.** In `crates/cache/src/tests/needs.rs`: `so_is_one_whose_reader_does_not_say_that_it_has_leases` is expected to fail.

**Cost.** None.
