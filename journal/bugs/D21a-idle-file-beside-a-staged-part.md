# D21a. An idle file beside a staged part keeps a leased version off the disk
Status: fixed

**Found by** a separate test of the cache's fixes, by a model.

**How it showed.** A disk of 25 MB had a staged part of 4 MiB, and 15 MiB of that version that an ended reader had left. A leased 10 MiB never reached the disk, so it needed storage after a reboot.

**Cause.** Only prefetches trim a copy on disk. `reserve_disk` takes whole copies or nothing, and the staged part protects all of its copy.

**Fix.** The ledger keeps which part is staged, and a backup that whole copies cannot make room for trims the other files, as a prefetch does.
For the next agent, the name of an empty file lists the staged files (`tiers/staged.rs`). If that is missing or older than the latest prefetch, all of the copy is staged, as before.

**Test.** `test_an_idle_file_beside_a_staged_part_gives_way_on_disk` and `a_backup_takes_the_idle_files_beside_staged_parts_and_leaves_those`, which fail without the fix, and
`all_of_a_copy_is_staged_if_its_latest_prefetch_has_not_said_which_files`.

**Cost.** That name has 800 bits. After a restart, a file that is a multiple of 800 places from a staged one counts as staged too. Earlier builds ignore it.
