# F215. A state disk that is mounted late twice undoes a confirmed `unpin`
Status: open

**Found by** a separate test of the fixes to 0.4.0, which has it too. It needs a node where no spare lasts, as in a container.

**Cause.** The list beneath the mount point stays. At each late boot its pins are given to the true list again, as new.

**A fix** must note in the true list what it has been given, and take the other pins from the ledger, which loses one only to `unpin`.

**Test.** `local::disks::state::a_second_late_mount_brings_back_no_pin_from_the_first`.
