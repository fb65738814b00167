# D21. Idle files in memory kept a leased part off the disk
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** The disk had room for half of a version. A server leased one half, and an earlier reader had left the other in memory. The disk stayed empty, or kept the idle half,
so after a reboot the server needed storage.

**Cause.** A backup took all that memory held of its version, or nothing.

**Fix.** If that has no room, it takes the parts that are leased or loading.

**Test.** `idle_files_in_memory_keep_no_leased_part_off_the_disk`.

**Cost.** Jobs that take turns with two such parts now rewrite the disk each time, as two versions do.
