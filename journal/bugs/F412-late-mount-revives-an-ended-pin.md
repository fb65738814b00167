# F412. A late mount of the state disk brings back a pin that was ended
Status: open

**Found by** a separate test by a model. It needs a node where no spare lasts, as in a container.

**How it shows.** `unpin` succeeds while the registry is down, and the node reboots. Its state disk is late, so it takes its pins from the registry, which still has that one. A fleet pin that it had refused comes back too.

**Cause.** The true list is given every pin from meanwhile as new, also those that only replayed the record.

**Weighed.** To give it only the pins that were made on the node needs a mark on each. Such a mark for unpins [bred a loss](F214-late-state-disk-undoes-an-unpin.md) at once.
A fleet pin that was confirmed meanwhile would also be off for a moment, and could be evicted. This bug only keeps too much. No fix was built.

**Test.** `a_late_mount_brings_back_no_pin_whose_end_the_registry_has_missed`, which is expected to fail.
