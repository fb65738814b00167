# F501. A backup of the state from before a rebuild undoes later commands
Status: fixed

**Found by** a separate test by a model. 0.4.0 has it too.

**How it showed.** A node was rebuilt, took commands, and then got its old state directory back. With no disk tier a later pin was lost. With one, an ended pin came back.

**Cause.** The two lists were begun apart. A spare of another list was ignored, unless a tier's stamp spoke for it. And a list that gave way was taken for one from before a late mount, whose pins are all new.

**Fix.** A spare that was begun later gives its later commands, as a copy in the state directory does. A list that was begun first revives no pin that the other has ended at a later date.
Both go by dates, since nothing else orders two lists that were begun apart.

That bred two losses, which a separate test found. A replayed `unpin --fleet` ended a later pin, and a declared pin replaced an operator's. One function now dates a command: an ordered pin goes by its order, and an unpin counts only if it was given on the node.
That also cured [F412](F412-late-mount-revives-an-ended-pin.md) where the agent is stopped for the mount.

**Tests.** `a_backup_from_before_a_rebuild_undoes_no_later_command`, and `whichever_list_gives_way_no_replayed_order_or_declaration_undoes_an_operators_command`.
