# V10. Before Linux 6.9, a pod with a `subPath` could not end
Status: fixed

**Found by.** A separate test of volumes, by a model.

**How it showed.** The kubelet's `umount` failed as busy, for ever.

**Cause.** The gate's binds propagated into the kubelet's bind.

**Fix.** The plug-in takes them out again.

**Test.** `the_kubelet_can_unmount_a_sub_path_that_started_early`.

**Cost.** Such a pod's early reads go through the gate, and may take a second copy.
