# P500. Pings and heartbeats fill a planner's link of 100 kbit/s
Status: open

**Found by** an outside check of the promises, in its stretch `calm-slow`, and traced by a model.

**How it showed.** Twelve agents in four racks loaded 200 kB, with no fault. The oldest had a link of 12.5 kB/s with a queue of 2 s, and got no chunk for 102 s, which breaks promise 4. Its load ended after 141 s.
Its calls to etcd and to storage timed out, so its backstop could not read either. Three more plays of that seed kept the promise.

**Cause.** It leads its rack and coordinates the fleet, which takes about 30 connections. In two of those plays it sent 16,000 packets of 85 bytes in about 110 s: all that its link carries, and almost no chunks.
Its round trips stood at 2 s. A choked link is pinged four times a second on each line, to see whose queue it is, and that keeps it choked. In the first play the queue evidently overflowed too, since calls went unanswered for up to 55 s. No counters were kept of that one.

**Not tried.** Beats and pings could get a budget, as a share of the link's peak, or lines to one peer could share them. Every proof of a failure is timed by them, so that is no small change.
[R7](R7-silence-by-line.md) has the same trouble with `Hurry`.

**Test.** `messages_leave_half_of_a_link_of_100_kilobits_to_chunks`, in `testing/sim/tests/sim/slow_links.rs`, is expected to fail. The simulator drops no packets, so it shows the full link and not the wait.
