# W15b. `evict` said "loading" of a load whose readers had gone
Status: fixed

**How it showed.** `users::what_even_root_alters_is_put_right_for_the_next_reader_while_another_has_its_lease` failed twice on two busy cores. The system was wrong, and that test is unchanged.

**Cause.** A mending load or an early load lasts as long as the version's leases, but looks at them only every 0.1 to 0.5 s. Until it next looked, `evict` exited with 76 for a load that nobody wanted.

**Fix.** If only such loads are in the way of a version that has no lease, `evict` waits for them to stop, and tries again. A reader's load or a prefetch is still cause to refuse at once.

**Test.** `crates/cli/tests/cluster/local/rot.rs::a_mending_load_whose_readers_have_gone_does_not_hold_up_evict`, which got the same refusal without the fix. Early loads were tried by hand.

**Cost.** Such an `evict` takes 0.25 to 0.5 s longer. After 2 s it refuses as before. If the load had got nothing, the version goes with it, and `evict` exits with 66.

**Review.** It held. The test fails at its last `evict` with the agent as it was before the fix, and passes with it. On a real agent, `evict` worked within 0.35 s straight after an early reader had ended (9 times)
or been killed (3), and after a plain load was killed (7). It refused at once while a reader lived, another load waited, or a new reader had just come, and that reader was served.
Of 40 at once, one evicted and 39 exited with 66. The refusal after 2 s was only read, and `evict` across a fleet was not tried.
