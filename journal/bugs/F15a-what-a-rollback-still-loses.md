# F15a. A rollback to 0.2.0 loses a volume's lease, and an `unpin` before a reboot
Status: open

**Found by** a separate test of the known limits, by a model.

**How it showed.** 0.2.0 evicts the version of a running pod's volume. A version that it unpinned is pinned again if the node reboots before the next upgrade.

**Cause.** 0.2.0 does not see a volume's lease, and notes an `unpin` only in memory.

**Fix.** None. To take a missing file on disk for an `unpin` would let a torn backup end a pin. Nothing was tried for volumes: the manual says to delete those pods first.

**Test.** `a_rollback_to_0_2_0_finds_the_pins_and_its_unpin_holds`, expected to fail with a reboot. The volume has no test.

**Cost.** None.
