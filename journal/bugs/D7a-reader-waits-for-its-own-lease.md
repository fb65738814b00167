# D7a. A reader that does not say that it has a lease waits for that lease
Status: fixed

**Found by** reading the fix of [D7](D7-load-waits-for-its-own-version.md), by a model.

**How it showed.** A Rust program, or a `run` inside another, asks for a part that cannot fit beside its own lease. It queues until its timeout, naming the version.

**Cause.** The agent knows of a reader's leases only by `has_lease`, which only Python sets by itself.

**Fix.** The Rust client, and so `run`, sets `has_lease` if its process has the lock on a part of the version, be that taken or inherited. The volume plug-in opts out, since its leases are different pods'. Comparing processes in the agent was not built: it cannot see a reader in another container.

**Test.** `a_part_that_only_the_readers_own_lease_keeps_out_is_refused` and `a_part_that_the_readers_own_leases_keep_out_only_together_is_refused`. Python's inherited leases are [D7b](D7b-python-waits-for-an-inherited-lease.md), and other clients are [D7c](D7c-socket-client-waits-for-its-own-lease.md).

**Cost.** Each load lists the process's descriptors.
