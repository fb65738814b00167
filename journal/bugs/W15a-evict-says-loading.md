# W15a. `evict` said "loading" of a version that nobody was loading
Status: fixed

**How it showed.** `descriptors::no_history_of_loads_and_restarts_with_few_descriptors_passes_a_cap` failed once on a busy machine. The
system was wrong, and that test is unchanged.

**Cause.** A file that could not be watched, as when descriptors run out, is hashed on another thread. That thread kept the load's claim
after the load had gone, for as long as it waited for a core or a descriptor.

**Fix.** The thread holds no claim. It holds off unlinking as the scrub does (W15).

**Test.** `crates/cache/src/tests/last_look.rs::a_check_that_outlasts_its_load_does_not_make_the_version_look_as_if_it_were_loading`, which
fails without the fix.

**Cost.** None.

**Review.** 22 evictions soon after loads on a real agent, beside a scrub every second, were all obeyed. So were those after 42 loads with 1 to 9 descriptors to spare, within 0.5 s, and nothing was left in the tier. For about 50 ms after a reader has given up, its load still counts, as at fe1f93d.
