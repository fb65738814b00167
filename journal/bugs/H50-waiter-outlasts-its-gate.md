# H50. A process with no lease waits for ever in a gate that has ended
Status: fixed

**Found by** a check of the promises, by a model.

**How it showed.** An engine had released its lease, and its version was evicted. It opened a file again while another reader loaded that version early. That reader gave up, and the `open` never returned.

**Cause.** A gate unmounts itself once nobody leases or loads its copy, but went on keeping the calls that were waiting.

**Fix.** It then answers them with ESTALE, so the kernel looks the path up again, and finds the file or fails.

**Test.** `a_waiter_with_no_lease_gets_an_error_once_the_load_has_been_given_up`.
