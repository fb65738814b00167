# F415. A state that is mounted late takes the wrong marks from meanwhile
Status: fixed

**Found by** a separate test by a model. The one state bred it.

**How it showed.** A pin that was given with no registry, before the mount, was ended by an older `unpin --fleet`. An eviction that was obeyed before the mount left the copy on that disk for good.

**Cause.** The true state took every mark for a copy, and none for a local command.

**Fix.** It takes the marks of loads and local commands, and replays the orders.

**Tests.** `a_state_that_comes_late_takes_the_pin_that_was_given_out_of_touch`, and `a_state_that_comes_late_obeys_an_eviction_again_for_the_copy_that_comes_with_it`.

A fleet `pin` that was refused before the mount is replayed too, as in [F412](F412-late-mount-revives-an-ended-pin.md).
