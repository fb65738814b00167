# P4. With no fault, a few small loads made every prefetch crawl, and a `run` waited with it
Status: fixed

**How it showed.** After five small loads, seconds apart, a prefetch of 40 MB did not end in 15 s, and a `run` of it did not start
in 45 s.
**Found by** the first reviews, of fe1f93d.
**Cause.** The link's rate was measured across the idle time between loads, and a transfer that is held to half of it never
measures more. A paced fetch slept through a reader's arrival, and booked turns without limit.
**Fix.** A sample with a pause of over 1 s is dropped. A measurement holds back only 16 times the bytes that it was made on, and
is then made again, so one that is too low for any reason heals. A fetch books its turn only when that comes, no chunk waits over
1.5 s behind the last, and a reader ends every wait within 50 ms. A stream no longer closes while a fetch awaits its turn.
**Test.** `link_rate::tests::small_loads_with_pauses_between_them_measure_nothing`, `a_measurement_that_was_too_low_is_made_again`
and `tests::background::a_reader_ends_the_wait_of_every_fetch_that_is_held_back`, in `crates/relay`. All fail without the fix.
**Cost.** A prefetch of many times what the node has ever moved runs unpaced for 2 s now and then, at most once a minute. A link
that carries less than a chunk a second is not paced.
**Review.** The first reproduction says "fixed". Otherwise only read. The changed test of `schedule.rs` checks the same sums at
ten times the rate, to stay under the new cap.
