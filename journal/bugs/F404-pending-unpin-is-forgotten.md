# F404. An `unpin` that a node has yet to carry out is lost once the record drops it
Status: fixed

**Found by** a separate test by a model. 0.4.0 has it too.

**How it showed.** A node missed `unpin --fleet`, and the version was declared with a pin before it returned. After 260 other commands the declaration ended, and the node stayed pinned for good.

**Cause.** The unpin waited behind the declaration. The node remembered an eviction that was due, but not an unpin.

**Fix.** It remembers both.

**Test.** `an_unpin_that_a_node_has_yet_to_carry_out_stays_due_once_the_record_has_dropped_it`.
