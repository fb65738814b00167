# D4d. With the gate's service down, a trim loses files that it cannot free
Status: fixed

**Found by** a separate test of the fix of D4b, by a model.

**How it showed.** A load trimmed an immutable version that had a leased part. Neither version could then start until the service was back.

**Cause.** That fix keeps only a copy that has no lease.

**Fix.** A copy whose flag cannot be cleared is needed whole, leased or not. The load queues, and trims it once the service answers.

**Test.** `a_trim_takes_no_file_that_it_cannot_free_while_the_service_is_down`.

**Cost.** None.
