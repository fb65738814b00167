# D7c. A client of the socket that leaves out `has_lease` waits for its own lease
Status: open

**Found by.** A review of the test that the fix of [D7a](D7a-reader-waits-for-its-own-lease.md) had removed, by a model.

**How it showed.** A process leases two parts, and asks without `has_lease` for a third that cannot fit beside them. It is queued, where it should be refused.

**Cause.** D7a was fixed in our clients, which now set the flag. The agent still knows nothing without it.

**No fix is possible.** Take two processes. Each holds two leases, and sends the same request with no flag. The first keeps its leases until it is answered, and so must be refused.
The second holds them for others, as the volume plug-in does, and one of those is about to end, so it must be queued. When the agent answers, the requests, the locks and their owners are the same.
Only the client knows which it is, and `has_lease` is how it says so.

**Test.** `so_is_one_whose_reader_does_not_say_that_it_has_leases` is the first, and is expected to fail. `a_process_that_has_leases_for_others_is_queued_until_one_ends` is the second, from the same set-up.
