# F412. A late mount of the state disk brings back a pin that was ended
Status: fixed

**Found by** a separate test by a model. It needs a node where no spare lasts, as in a container.

**How it shows.** `unpin` succeeds while the registry is down, and the node reboots. Its state disk is late, so it takes its pins from the registry, which still has that one.

**Cause.** The true list is given every pin from meanwhile as new, also those that only replayed the record.

**Fix.** A pin that only the record has asked for keeps its order's number, in the same write. It is not given to a true list that has a later `unpin`.
If clocks mislead, the true state has not obeyed that order, and so replays it.

**Weighed.** To mark the pins that were made on the node would lose any whose mark is missing, as in a list of 0.4.0's. Such a mark for unpins [bred a loss](F214-late-state-disk-undoes-an-unpin.md).
To leave out every ordered pin would take a newly confirmed one off for a moment.

A fleet pin that the node had refused for want of a copy is still obeyed, if it gets a copy before the mount. A node that had been absent would do the same.

**Tests.** `a_late_mount_brings_back_no_pin_whose_end_the_registry_has_missed`, and `a_list_that_gives_way_revives_no_pin_by_an_order_from_before_its_end`.
