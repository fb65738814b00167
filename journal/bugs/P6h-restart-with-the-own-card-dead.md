# P6h. A node that restarts with its own card dead holds up another rack
Status: fixed

**Found by** a separate test of several links, by a model.

**How it showed.** With `--interfaces`, a holder's rack peer restarted while the card with its own address was dead, and loaded. A healthy node in another rack stopped half-way until that peer was written off.
It took 15.2 s, against 3.3 with no fault and 5.1 with no restart. A quick store hides it.

**Cause,** by reading and from the logs. The others remember the node's cards, so their calls reach it, and it is planned with. It has forgotten theirs, and believes a caller only about the address that it calls from (`Cards::answer`).
So it can call nobody, and fetches none of the chunks that it is to pass on. As in [P6g](P6g-senior-behind-a-frozen-proxy.md), a node that is heard but cannot do its part is given up only after 10 s.

**Fix.** A node that nobody answers, while others speak to it, [loses its lanes](../a-deadline-and-one-way-calls.md) after 1.5 s. The other rack took 5.2 to 6.6 s in six runs, for a usual 3.6 to 4.2.

**Not built:** letting that node call again. Believing a caller that comes by another card would let any member [draw another node's calls](../several-links.md#decisions). Keeping peers' cards in the state folder would not.

**Test.** `python/tests/test_links.py::test_a_node_that_restarts_with_its_own_card_dead_holds_up_no_other_rack`. Before the fix it took 15.5 and 15.4 s for a usual 4, and 3.7 and 6.4 without the restart.
