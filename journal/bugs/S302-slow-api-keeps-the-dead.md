# S302. While the API server was 2 s late, the dead stayed members
Status: fixed

**How it showed.** Of 1,000 agents 50 were killed, and all were still members after 90 s.
**Found by.** A model, on real processes.
**Cause.** The sweeper wrote its next pulse only after its two lists and a rest. Another agent's wait ran out first, so the office moved with each sweep, and no sweeper saw a heartbeat twice.
**Fix.** Pulses go by the clock, beside the sweeps. Others wait longer while the server is slow, and draw their turns so that few come early. The sweeper allows heartbeats the delay that it meets itself,
and counts no gap between two sweeps as over 5 s. Without that, a server that had throttled everybody for half a minute would have lost living members.
**Test.** `crates/registry/tests/registry/late.rs::the_dead_and_only_they_expire_while_the_api_server_is_two_seconds_late`.
**Cost.** While the server is slow or throttling, the dead stay longer. At 2 s late, one of 200 left after 41 s.
