# A300. `gc` deletes a version whose fleet pin stands, while its nodes are stopped
Status: fixed

**Found by** a separate test by a model, at the limits.

**How it showed.** A pinned pool was stopped for longer than the grace. It came back pinned to an upload that `gc --delete-files` had deleted.

**Cause.** `gc` took rollouts from the record, but pins only from nodes that answered.

**Fix.** A fleet pin that stands in the record is a use. A local pin of a node that has gone is not, since nobody could end it.

**Test.** `gc_keeps_what_a_fleet_pin_names_though_no_node_has_that_pin`.

**Cost.** A fleet pin that was undone piece by piece keeps its version, until one `unpin` names all its targets.
