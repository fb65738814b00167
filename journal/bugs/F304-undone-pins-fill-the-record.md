# F304. Pins that were undone fill the record
Status: fixed

**Found by** a separate test by a model, at the limits.

**How it showed.** After 222 rounds of `pin --nodes a,b` and `unpin --nodes b,a`, with long names, the record had no room.

**Cause.** An unpin ended a pin only if it was for the whole fleet, or had the same lists in the same order.

**Fix.** It does if its targets include the pin's. A pin that is undone piece by piece still stands, for nodes that may join.

**Test.** `a_pin_is_spent_once_an_unpin_has_reached_its_nodes_however_it_names_them`.
