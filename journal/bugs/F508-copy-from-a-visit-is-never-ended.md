# F508. A pin that was copied on a visit to another registry is never ended there
Status: open

**Found by** a separate test by a model. [F502](F502-earlier-pins-never-reach-the-record.md)'s fix bred it.

**How it shows.** A node runs for a while with a new registry, goes back, and is given `unpin`. It later moves for good. The pin returns once it loses its state, or at once if it ran alone in between.

**Cause.** A node copies its pins to each record that it meets, and an `unpin` reaches only the present one.

**Weighed.** The node could end its own copies whose pin it lacks. But a node with a restored state lacks pins too, and this would not cure the second case. F502's fix stays, since without it pins are lost.

**Test.** `a_pin_that_was_copied_on_a_visit_to_another_registry_stays_ended_after_the_move_and_a_rebuild`, which is expected to fail.
