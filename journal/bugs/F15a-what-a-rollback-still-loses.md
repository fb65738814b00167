# F15a. A rollback to 0.2.0 loses an `unpin` before a reboot
Status: fixed

**Found by** a separate test of the known limits, by a model.

**How it showed.** A version that 0.2.0 unpinned is pinned again if the node reboots before the next upgrade. 0.2.0 also evicted the version of a running pod's volume.

**Cause.** We read 0.2.0's notes of unpins only for pins whose files were still there. It also sees only a lease that is a lock.

**Fix.** The volume is mended: its guard holds the lock for as long as the lease lasts. The script that showed it had begun to pass only because the guard killed the container after the eviction.

We first thought that 0.2.0 notes an `unpin` only in memory, and that no fix was possible. That was wrong: it also writes a dated note into the state folder.
That note now ends an earlier pin (`pins/rollback.rs`), if the folder is the machine's alone, or if the pin that was shown on this node's disk has gone too. A missing file alone proves nothing, since a torn backup leaves that too.

**What is left cannot be fixed.** The node has no disk tier, and its state folder was given by `--state-dir` or lies in a home folder, so machines may share it. 0.2.0 names the note for the socket's path alone.
Its own `unpin` and another machine's then leave the same files, and need opposite answers. The pin is kept.

**Closed by design.** [An older agent now refuses these tiers](../no-downgrades.md), so the rollback cannot happen. The text above describes 0.3.0.

A reboot removes the fence from a node with no disk tier. An old agent that is started there sees none of this release's pins, and this release reads none of its notes of unpins.
That is a downgrade, which is no longer offered, and the manual says to give it an empty state folder.

**Test.** `test_the_release_refuses_a_tier_that_this_build_has_used`, with the real builds.

**Cost.** Going back needs empty tiers.
