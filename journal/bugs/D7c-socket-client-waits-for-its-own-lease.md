# D7c. A client of the socket that leaves out `has_lease` waits for its own lease
Status: open

**Found by.** A review of the test that the fix of [D7a](D7a-reader-waits-for-its-own-lease.md) had removed, by a model.

**How it showed.** A process leases two parts, and asks without `has_lease` for a third that cannot fit beside them. It is queued, where it should be refused.

**Cause.** D7a was fixed in our clients, which now set the flag. The agent still knows nothing without it.

**Fix.** None. The agent could compare each lease's process with the asker's. But the volume plug-in sends the same requests from one process, and must be queued, since its leases are different pods'. So no rule is right for both until the protocol lets a client say that it asks for others, and an older plug-in would then be refused wrongly. Nothing was built.

**Test.** `so_is_one_whose_reader_does_not_say_that_it_has_leases`, which is expected to fail.

**Cost.** None.
