# L5d. A disk tier that was cleaned out or mounted late lost its pins, and "staged" was false
Status: fixed

**How it showed.** After `rm -rf` in `--disk-dir`, a pinned version was staged again, and after a reboot it was not pinned. With the disk mounted only after the agent
had started, `prefetch --tier disk` exited with 0 for a copy that lay on the hidden file system.

**Found by.** A separate review of the cache, on real processes.

**Cause.** Only a new copy or a `pin` looked whether the tier's folder was still the one at its path. Syncs, `unpin` and `evict` went through the old handle, and only memory had its pins put back.

**Fix.** Nothing that the disk has said is its last word (`cache/src/disk/review.rs`). The folder and the pins are looked at every second. Every copy is checked
when the folder has changed, once a minute, and before each sync. `unpin` and `evict` look at the folder first.

**Test.** In `crates/cache/src/tests/review.rs`: `a_pin_and_a_copy_come_back_to_a_disk_that_has_been_cleaned_out`, `a_prefetch_stages_on_the_disk_that_the_next_agent_will_find`
and `unpin_and_evict_reach_the_disk_that_the_next_agent_will_find`. Each fails without the fix.

**Cost.** A short-lived thread and a few calls of `stat` each second. If the disk is unmounted under the agent, what is in memory is now written to the file system beneath at once,
where only new loads were.

**Review,** by a separate review. Loads, prefetches, pins and evictions ran through 70 unmounts and 84 power cuts of ext4 on a loop device, and no wrong byte was served and no confirmed pin was lost. Two faults came with the fix: a copy that is made again beneath the mount under the same name is believed of the real disk, so that holes were called staged; and a pin that the agent left beneath the mount undid a later `unpin` at the next late mount.

They are [L5g](L5g-old-folder-is-believed-of-the-new.md) and [L5i](L5i-unpin-undone-across-a-mount.md).
