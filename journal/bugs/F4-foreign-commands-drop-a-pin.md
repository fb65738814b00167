# F4. Another node's commands, or old ones, drop a pin and a leased version
Status: fixed

**Found by** a separate test of the fleet's tools, by a model.

**How it showed.** A disk that was copied from a neighbour brought its unpins and evictions. After a rollback and a reboot, or with a read-only state folder, old commands hit new copies.

**Cause.** Any list that explained a folder was joined whole, and all in a folder with no stamp counted as older than every command.

**Fix.** A node with its own list takes only pins from another node's. With no stamp, a copy is dated by its id, and a pin of 0.2.0 by its file. A leased copy is never withdrawn.

**Test.** `a_neighbours_disk_brings_neither_its_unpins_nor_its_evictions`, `old_commands_spare_what_is_newer_in_a_folder_with_no_stamp`, and clones in `what_was_confirmed_stays_so`.

**Cost.** A neighbour's disk brings its pins.
