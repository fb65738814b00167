# V8. One volume killed the containers of another
Status: fixed

**Found by.** A separate test of volumes, by a model.

**How it showed.** A new plug-in killed a sound engine whose pod also had a part of its version.

**Cause.** Containers were found by the digest.

**Fix.** They are found by the volume's own folder, which differs for each part.

**Test.** `neither_a_new_plugin_nor_a_failure_ends_a_container_for_another_volume`.

**Cost.** None.
