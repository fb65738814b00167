# D4f. A queued load evicts an immutable version just after the gate's service has died
Status: fixed

**Found by** a reading of [D4b](D4b-load-waits-for-a-flag.md)'s fix, by a model.

**How it showed.** A load was queued behind a lease. The service was killed, and the lease ended within a second. The idle version was evicted, though its files could not be freed.

**Cause.** A load called the service only as it joined the queue. After that it went by the verdict of the last tick.

**Fix.** A load calls the service right before it evicts or trims an immutable copy. A service that dies after answering has died during an eviction, which goes on once it is back.

**Test.** `nor_is_it_by_a_load_that_was_queued_when_the_service_died`, which fails without the fix.

**Cost.** Such an eviction takes one more poll of 10 ms and one more call, which lasts a second if the service is frozen.
