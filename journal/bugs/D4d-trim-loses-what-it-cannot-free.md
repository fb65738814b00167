# D4d. With the gate's service down, a trim loses files that it cannot free
Status: open

**Found by** a separate test of the fix of D4b, by a model.

**How it showed.** A load trimmed an immutable version that had a leased part. Neither version could then start until the service was back.

**Cause.** That fix keeps only a copy that has no lease.

**Tried.** Nothing. Keeping a leased copy whole too means rewriting `a_trim_waits_for_the_service_and_takes_no_leased_file`, which waits for this trim.

**Test.** `a_trim_takes_no_file_that_it_cannot_free_while_the_service_is_down`, which is expected to fail.
