# F9b. The manual's restore takes the spare list of pins back too
Status: fixed

**Found by** a separate test of backups and restores, by a model.

**How it showed.** With the folders of `deploy/systemd`, a later pin was lost, and an evicted version was back and pinned.

**Cause.** The manual said to restore `--state-dir`, and the spare lies inside that one. No record of the later commands was left.

**Fix.** The procedure restores only the disk tier, since an old state folder is of no use beside a newer one. Moving the shipped folder was dropped on paper: it strands 0.2.0's notes, and does not reach a node that keeps its settings.

**Test.** `a_restored_node_keeps_every_later_command_whatever_the_backup_keeps_of_its_files` runs the procedure. No code changed.

**Cost.** None.
