# F215. A state disk that is mounted late twice undoes a confirmed `unpin`
Status: fixed

**Found by** a separate test of the fixes to 0.4.0, which has it too. It needs a node where no spare lasts, as in a container.

**Cause.** The list beneath the mount point stays. At each late boot its pins are given to the true list again, as new.

**Fix.** The true list notes up to when it has been given that list's commands. A pin that it has since ended leaves the ledger when the list is taken, and so does one that a newer spare has ended.

**Test.** `local::disks::state::a_second_late_mount_brings_back_no_pin_from_the_first`.
