# V3a. With `HostToContainer`, a mount inside the volume is hidden
Status: fixed

**Found by.** A separate test of volumes, by a model.

**How it showed.** After an early start, it vanishes once the model is whole.

**Cause.** The kernel passes the host's cover on to the container.

**Fix.** Before a gate or the plug-in mounts a cover, it makes the volume private in each container that has a mount inside (`crates/gate/src/inner_mounts.rs`).
It looks again afterwards, and takes the cover from a container that was being made meanwhile.
The first try passed only with passthrough: under binds the inner mount lies on the gate's own bind, which the rule of V3 overlooked too.
Making every volume private was dropped, since before Linux 6.9 each would cost a second copy of the weights.
A test of the fix found that the gate's systemd unit forbade entering a container's mounts. It now allows that, which was not run under systemd.

**Test.** `a_file_that_is_mounted_over_another_stays_there_with_host_to_container`, with both kinds of gate. No test reaches the second look.

**Cost.** Such a container stays in the gate, and before Linux 6.9 reads its late files through it. Each cover takes two listings of `/proc`.
