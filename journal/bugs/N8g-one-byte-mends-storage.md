# N8g. `status` dropped a trouble with storage while every chunk's read still failed
Status: fixed

**Found by** reading, and confirmed by a separate test of the core, by a model.

**How it showed.** A gateway broke every body of more than one byte. Within 30 s the idle node was no longer under TROUBLE.

**Cause.** To see whether storage was mended, it read only the chunk's first byte.

**Fix.** It reads the chunk's first 128 KiB (`origin/recheck.rs`). At first it read all of it ([N8l](N8l-rechecks-pass-the-cap.md)).

**Test.** `python/tests/sources/test_rechecks.py`.

**Cost.** One such read every 30 s while the trouble lasts, for up to 15 minutes.
