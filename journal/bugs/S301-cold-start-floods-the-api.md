# S301. A cold start flooded the API server, and then storage
Status: fixed

**How it showed.** 1,000 blank agents started against an API server with two cores. Over 100 had no view after 30 s, and one domain read 38 and 92 copies.
**Found by.** A model, on real processes.
**Cause.** Any failure, even of a heartbeat, ended the session, and the next began with a list of the whole domain, read from the server's etcd. So did each attempt to seat the senior, and each end of a watch.
A good list was dropped unless the watch was granted too. A cancelled request took the whole pool of connections with it. Until the first pulse, every agent sent a heartbeat every 3 s.
And the wait for a first view ended at 30 s, though the server was answering.
**Fix.** One list, from the server's cache; heartbeats apart from the session; a wait that each answer prolongs. [The design and its figures](../late-registries.md#kubernetes).
1,000 agents now make 1,010 lists, where they made 2,589. Beside a server with two whole cores they [read one copy](../late-registries.md#on-a-quiet-machine), in three runs of three.
**Test.** In `crates/registry/tests/registry/api_client.rs`, `neither_a_failed_heartbeat_nor_a_refused_or_ended_watch_costs_a_view_or_a_second_list` and
`one_request_with_no_answer_costs_no_connection_that_others_are_answered_on`. In `publisher.rs`, `a_registry_that_is_answering_is_awaited_for_longer_but_not_for_a_minute`.
**Cost.** An agent that dies within 15 s of its start stays a member for up to 25 s, even in a small fleet. A command waits up to 24 s for a silent server, and 45 s for one that throttles it, where it waited 8.
