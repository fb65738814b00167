# F104. A node's state lies only in its disk tier
Status: fixed

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** In a container, the documented restore of `--disk-dir` lost later pins. With default flags, losing etcd and the cache disks lost every declaration.

**Cause.** The record lay under `--disk-dir`, and so did the pins where the default folder would not last.

**Fix.** The disk only keeps a spare of the [one state](../one-state-folder.md#one-state-with-whole-spares). Where nothing else lasts, `pin` is refused.

**Test.** `what_0_4_0_kept_under_the_disk_tier_is_moved_under_a_live_reader`, and `by_default_pin_refuses_just_where_a_reboot_would_lose_it`.

**Cost.** Such a container must mount a state directory in order to pin. Until it does, a restore of its one disk still takes evictions back.
