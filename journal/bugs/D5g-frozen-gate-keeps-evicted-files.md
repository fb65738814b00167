# D5g. A frozen gate keeps an evicted version's memory, which is charged to nobody
Status: open

**Found by** a reading of what fixed bugs had left, by a model. [D5](D5-gate-keeps-evicted-files.md) admitted it.

**How it shows.** A gate is stopped while a reader has its files open. The reader ends, and another load evicts the version. On a tmpfs of about the cap's size, that load fails after 15 s with "No space left on device". On a larger one the cap would be passed, against promise 49.

**Cause.** The gate never hears that the files were closed. A removal waits 5 s for it, and then counts them as free.

**Tried.** Four cases were run: with binds and without, and with the files open or closed at the stop. Only this one kept memory. So a removal that waited without limit would hang loads in the other three, which end after 5 s.
Charging each file until the kernel ends its watch, as [W14a](W14a-deleted-but-open.md) does, was not built.

**Test.** `test_it_is_not_used_before_it_is_free` in `python/tests/test_frozen_gates.py`, which is expected to fail.
