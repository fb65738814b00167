# H11c. With `--registry-dir`, an agent that left in the middle of a poll was still listed
Status: fixed

**How it showed.** `the_seat_passes_on_when_its_holder_leaves_or_dies` failed once, at a load of 170.
**Cause.** Since H11a a poll takes the agent's places to another thread, and `leave` did not wait for them to be dropped there.
**Fix.** It waits for that poll, for up to 3 s.
**Test.** `crates/registry/tests/registry/both.rs::in_a_directory_an_agent_that_leaves_in_mid_poll_has_left`, which fails without the fix.
**Cost.** An agent whose registry directory hangs takes 3 s longer to stop.

**Review.** The test failed with the wait taken out. It and the test that had failed passed 400 times, on two cores shared with 21 other test processes.
A real agent stopped within 21 ms, 40 times of 40, and after 3.0 s while its directory hung. It keeps its socket's lock for that long.
