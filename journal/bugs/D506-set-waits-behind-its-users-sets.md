# D506. A cold load that fits waits behind its own user's queued loads
Status: open

**Found by** a review of the manual, which had it as a limit by design. It is what [D304](D304-waiting-loads-keep-out-cached-ones.md) and [D402](D402-no-wait-queues-behind-waiting-sets.md) leave.

**How it shows.** Nine loads with 31 `--with` versions each wait for a lease. A small cold load with `--with` then waits for them, and says so. Beside 64 MiB of waiting requests, a long one is hung up on, and asks again.

**Cause.** A load draws on its user's allowance before the agent knows whether it must queue, and keeps that share while it does.

**Fix.** None. These were weighed, and not built:

| option | why not |
| --- | --- |
| Give the allowance back while queued | One user could keep 16,000 loads and 512 MiB of requests in the agent. |
| Try it as `--no-wait` first | That helps only a load that fits as it arrives, and each failed try is recorded as a refused load. If storage stalls them, such loads would hold up those that do have `--no-wait`. |

**Test.** `test_nor_does_any_other_set_that_fits` is expected to fail.
