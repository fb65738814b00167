# F3f. A restored disk under a former name undoes an `unpin` and an `evict`
Status: fixed

**Found by** a separate test of the operator's tools, by a model.

**How it showed.** Both were given under a new `--node`. The node then got its former name and a backup of its disk, and the version was pinned again. It came with the fix of F3d.

**Cause.** Any stamped folder was taken to show that the two names were two nodes.

**Fix.** One that the other name's list has stamped later shows no such thing.

**Test.** `a_former_name_with_a_backup_of_the_disk_undoes_no_later_command`.

**Cost.** None.
