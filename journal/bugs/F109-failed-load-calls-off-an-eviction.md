# F109. A load that fails calls off an eviction
Status: fixed

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** A returning node was asked for a wrong name, and then never obeyed.

**Cause.** A load, `pin` or `unpin` was marked before it was tried.

**Fix.** Each is marked once it has succeeded.

**Test.** `only_a_load_that_is_served_calls_off_an_eviction_and_it_needs_no_clock`.
