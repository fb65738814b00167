# B404. `untag` printed an earlier version if it was denied the last move
Status: fixed

**Found by** a model, by the seeded test of orders with `gc` in it.

**How it showed.** The tag moved while `untag` ran, and the read of that move got 403. The tag was removed, but `untag` printed the version before.

**Cause.** A move may be made though the last one cannot be read, and the last readable one was then reported as what it replaced. Taking back a failed `tag` would have set that earlier version too.

**Fix.** Such a move reports nothing as replaced. `untag` prints no version, as for a damaged tag, and a `tag` that cannot be taken back exits with 74.

**Test.** `an_untag_that_is_denied_the_last_move_names_no_earlier_version`.
