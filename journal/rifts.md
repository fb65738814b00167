# Faults that leave everyone alive

Figures are single runs of an outside check, with 32 real agents in eight racks on a busy machine. The floor is 25.6 s, and with no fault a load takes 27.3. The earlier figures are 0.2.0's.

| fault | before | now | by |
| --- | --- | --- | --- |
| One rack cannot reach the planner's | 45 s, 2.00 copies | 27.6 s, 1.00 | the proxy |
| One link in eight drops its connections | 35 to 41 s | 31.5 s | raced calls to peers. Calls to storage were not raced in that build |
| The planner's uplink loses 30% of its packets | 31 to 33 s | 33.6 s | nothing, and not traced |
| Every agent is stopped for two sevenths of the time | 64 s, 1.07 copies | 63.6 s, 1.14 | nothing |

## A rift

The rack that was cut off elected the next candidate, who planned for it alone. Now a candidate that follows a prompt planner itself passes the conversation on, heartbeats and all (`talk/proxy.rs`).
If the cut-off rack is the next candidate, it summons the others, and they offer to. The first draft missed that case: 11.3 simulated seconds for 4.9.
The planner takes a proxied follower for one that cannot reach its own domain, and puts it opposite in the ring. With under two domains between them it hangs up, and the two sides plan apart as before.
It also ends half of [R10c](bugs/R10c-old-list-of-seats.md), which we had not expected.

Not built: to let two planners feed each other would need grants that span both; and to move the plan to a rack that all can reach would need an election by votes.
Not covered: a cut-off rack that only holds the version is not found, so storage is read. A rift between two racks that do not plan, or between sites, is left to standbys.

## Raced calls

A call that hears nothing for 100 ms is tried from another port, up to eight times (`relay/src/peers/call.rs`). The second call that shows an agent to have stopped is not raced, so that proof is no easier than it was.

## Agents that start without etcd

One that remembered nobody went alone after 3 s, or 15 if etcd accepted connections. With etcd 30 s late, 32 agents read 2.7 copies. They now wait 30 s in either case, which is about when the backstop would read anyway.
That costs an agent whose etcd stays down 27 s, once. Reading alone meanwhile would gain little, since all begin at the same chunk. This was not measured on real agents.
