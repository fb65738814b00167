# V3a. With `HostToContainer`, a mount inside the volume is hidden
Status: open

**Found by.** A separate test of volumes, by a model.

**How it showed.** After an early start, it vanishes once the model is whole.

**Cause.** The kernel passes the host's cover on to the container.

**Fix.** None was tried. Stopping propagation would cost a second copy of the weights before Linux 6.9.

**Test.** `a_file_that_is_mounted_over_another_stays_there_with_host_to_container`, which is expected to fail.

**Cost.** None.
