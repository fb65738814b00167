# L4. A power cut undoes `pin`, `unpin` and `evict`
Status: fixed

**How it showed.** All three exited with 0. After a cut the pin was gone, the unpinned version was pinned, and the evicted one was back.

**Found by** the first reviews, of fe1f93d.

**Cause.** Nothing was synced.

**Fix.** Each syncs the disk's folder before it answers. `evict` unlinks the record itself, and syncs, whether or not the ledger still knows the version.

**Test.** `crates/cli/tests/cluster/local/disks/pins.rs::pin_unpin_and_evict_outlast_a_power_cut_that_comes_straight_after`, and `power_cuts.rs`. Both fail without the fix.

**Cost.** A few syncs for each command. It fails if they take over 20 s.

**Review.** The power-cut test covers publish, tag, pin, unpin, evict, a prefetch to disk, and starting and cancelling a rollout, on ext4 with a registry in a folder. Beside a large sync on a 25 MB/s device, ext4 or btrfs, each of the three commands passed in 2 to 8 s.
