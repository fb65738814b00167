# C111. A follower beside an agent of another release never swaps
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** A `--follow` server of 0.4.0 beside an agent of 0.3.0 said that each sound version "has changed". So did a server of 0.3.0 beside 0.4.0.

**Cause.** Each client compared its files' dates with the one that its own release gives.

**Fix.** The client accepts both dates, so it can be upgraded first. A server that still runs 0.3.0's package cannot be helped, and the changelog says to upgrade it before its agent.

**Test.** `test_no_agents_date_passes_for_a_write`.

**Cost.** None.
