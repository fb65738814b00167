# N8l. Idle agents read whole chunks to see whether storage was mended
Status: fixed

**Found by** a separate test of the relay, by a model.

**How it showed.** With chunks of 16 MiB, eight idle agents read 128 MiB under a cap of 1 MB/s. A sound store that needed 42 s for a chunk stayed under TROUBLE.

**Cause.** [N8g](N8g-one-byte-mends-storage.md)'s fix read the chunk with no permit, and gave it 30 s.

**Fix.** It reads the first 128 KiB. The eight now read 1 MiB, and both troubles end.

**Test.** `python/tests/sources/test_rechecks.py`.

**Cost.** Storage that breaks only longer reads passes for mended, until the next load.
