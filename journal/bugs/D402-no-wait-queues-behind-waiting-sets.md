# D402. `--no-wait` queued behind its user's waiting loads
Status: fixed

**Found by** a reading of the socket's allowances, by a model.

**How it showed.** Nine loads with 31 `--with` versions each waited for a lease. A small one with `--no-wait` and `--with` then waited until its timeout, against promise 41.

**Cause.** All of a user's cold loads drew on one allowance of 256 further versions and 64 MiB of requests, which a queued load keeps.

**Fix.** Loads with `--no-wait` have an allowance of their own. They never queue for space, so they wait there only for each other's transfers.
Giving back the allowance while a load is queued was the other option. It was not built, since it would let one user keep 16,000 loads in the agent's table.

**Test.** `test_no_wait_does_not_queue_behind_its_users_waiting_sets`.

**Cost.** A user's long requests may take 64 MiB more. A cold load without `--no-wait` still waits behind its own user's 256, and says so.
