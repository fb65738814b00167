# F15a. A rollback to 0.2.0 loses an `unpin` before a reboot
Status: open

**Found by** a separate test of the known limits, by a model.

**How it showed.** A version that 0.2.0 unpinned is pinned again if the node reboots before the next upgrade. 0.2.0 also evicted the version of a running pod's volume.

**Cause.** We read 0.2.0's notes of unpins only for pins whose files were still there. It also sees only a lease that is a lock.

**Fix.** The volume is mended: its guard holds the lock for as long as the lease lasts. The script that showed it had begun to pass only because the guard killed the container after the eviction.

We first thought that 0.2.0 notes an `unpin` only in memory, and that no fix was possible. That was wrong: it also writes a dated note into the state folder.
That note now ends an earlier pin (`pins/rollback.rs`), if the folder is the machine's alone, or if the pin that was shown on this node's disk has gone too. A missing file alone proves nothing, since a torn backup leaves that too.

**What is left cannot be fixed.** The node has no disk tier, and its state folder was given by `--state-dir` or lies in a home folder, so machines may share it. 0.2.0 names the note for the socket's path alone.
Its own `unpin` and another machine's then leave the same files, and need opposite answers. The pin is kept.

**Test.** `a_volumes_lease_is_a_lock_too_which_is_all_that_0_2_0_sees` and `a_rollback_to_0_2_0_finds_the_pins_and_its_unpin_holds`. `test_an_unpin_during_a_rollback_outlasts_a_reboot` uses the real 0.2.0, and fails without the fix.
The last two cases of `in_a_state_folder_that_may_be_shared_an_unpin_of_0_2_0_counts_only_on_its_own_node` are that pair, and one is expected to fail.

**Cost.** Unpublishing a volume waits up to 5 s for a guard that is paused.
