# S10d. An operator's `status` had an agent unpack all that a peer chose, and believe it of any node
Status: fixed

**How it showed.** A member registered 40 domains that were all itself, and answered for each with 15 MiB. The asked agent unpacked and kept them until
its timeouts ran out. One answer also passed for the status of a node in another domain.
**Cause.** S10a bounded only what is unpacked for peers. Answers were matched to the whole fleet, and not to those who were asked.
**Fix.** One survey unpacks at most 64 MiB for each address. A node answers only for itself, and a delegate only for its group.
**Test.** `crates/cli/tests/cluster/greedy_peer/statuses.rs::few_such_answers_to_an_operators_question_are_unpacked` and
`a_peer_cannot_answer_for_a_node_that_it_was_not_asked_about`, which fail without the fix.
**Cost.** Nodes at one address that say more than that are listed as silent.
**Review.** `status` heard every node over IPv6, NAT and a shared address. The rest was only read. S10a's test moved with its limit unchanged.
