# F507. An eviction that is put back takes a blank node's later load
Status: open

**Found by** a separate test by a model. 0.4.0 has it too, with other timing.

**How it shows.** The registry is emptied. A node with no state loads a version before any agent has put the record back. An earlier `evict --fleet` then takes that copy, once it is idle.

**Cause.** The load is settled against an empty record, and so counts as earlier than every order.

**Weighed.** To that node, an emptied registry looks like a new fleet's, so it cannot wait for the true record. To give the load its date would let one fast clock refuse later evictions, which [was tried](../which-is-later.md#replaying-and-no-clocks).

**Test.** `an_eviction_that_is_put_back_takes_no_later_load_from_a_blank_node`, which is expected to fail.
