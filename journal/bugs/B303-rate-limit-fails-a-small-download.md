# B303. A rate limit fails the download of a small repository
Status: fixed

**Found by** a separate test by a model, at the limits. 0.4.0 has it too.

**How it showed.** With four requests a second allowed, 62 files of 1 MB in all failed after seconds.

**Cause.** A small job's request had six retries, and each wait for the limit used one.

**Fix.** A rate limit is waited out for a minute, however many tries that takes.

**Test.** `a_small_job_waits_out_many_short_rate_limits_but_not_for_ever`.

**Cost.** A limit that never ends is reported after a minute.
