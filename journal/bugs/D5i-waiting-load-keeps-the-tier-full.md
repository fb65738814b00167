# D5i. A load that waits for late room fails the readers of a cached version
Status: open

**Found by** a separate test of the cache's fixes, by a model.

**How it showed.** A tier's file system had 32 MB, less than its cap. A load ran out beside a leased version, and for 10 s a new part of that one failed for want of space. The load waited even with `--no-wait`. D5d's fix bred this.

**Cause.** `LateRoom` keeps what the load has written while it waits, although leased files fill the file system, so that no room can come.

**Tried.** Nothing yet. `lacking_bytes` should count the other live copies. D5d's fix stays, since that bug struck a tier whose file system was large enough.

**Test.** Its expected failure is in `python/tests/test_kept_parts.py`.
