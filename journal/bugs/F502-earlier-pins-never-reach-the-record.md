# F502. A pin from before an upgrade or a move never reaches the record
Status: fixed

**Found by** a separate test by a model. 0.4.0 kept no such copies at all.

**How it showed.** A node came back with an empty disk. It got back the pins that it was given in this fleet, but not those from 0.4.0, from another registry or from running alone.

**Cause.** Only a command was copied to the record, as it was settled.

**Fix.** After each start, and when pins turn up, a node gives the record those of its own pins that it lacks, unless an order that the node has yet to obey ends them.
It first waits for a random time of up to 0.2 s for each node of the fleet, and writes nothing if the record has its 512.

The copy first had a new number, and the node obeyed it like a new `pin`. A separate test showed that it then won over a missed `unpin --fleet`, in two ways. It is now numbered just above the node's own mark.
That number is no date, so an old backup's `unpin` then beat it. The copy now also says when it was made.

**Weighed.** To repeat each as a local `pin` needs no new rule, but would win over an `unpin --fleet` that the node had missed.

**Tests.** `a_pin_from_before_a_node_had_a_registry_outlasts_the_loss_of_all_its_folders`, `the_copy_of_an_earlier_pin_gives_it_back_but_loses_to_an_unpin_that_the_node_had_missed`, and `only_a_nodes_own_pins_that_the_record_lacks_and_has_not_ended_are_copied_to_it`.
