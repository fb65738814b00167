# F15b. A restored disk undoes an `unpin` and an `evict`
Status: fixed

**Found by** a separate test of the fleet's fixes, by a model.

**How it showed.** After `rclone copy`, the version was back, and pinned. It came with the fix of F15.

**Cause.** The pins that we leave for 0.2.0 were known only by their mode. Without it they passed for pins that 0.2.0 had made after a rollback. With no stamp beside them they went by their date, which a copy renews.

**Fix.** Each is now a hole of one byte, while 0.2.0's are empty. Every copy keeps a file's size. One with no stamp beside it yields to any command in the list.
A second file as the mark was dropped on paper, since a torn backup may have only one of the two.

**Test.** `a_restored_node_keeps_every_later_command_whatever_the_backup_keeps_of_its_files`, which also runs the manual's procedure.

**Cost.** None.
