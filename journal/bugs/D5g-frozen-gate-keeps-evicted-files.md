# D5g. A frozen gate keeps an evicted version's memory, which is charged to nobody
Status: fixed

**Found by** a reading of what fixed bugs had left, by a model. [D5](D5-gate-keeps-evicted-files.md) admitted it.

**How it showed.** A gate is stopped while a reader has its files open. The reader ends, and another load evicts the version. On a tmpfs of about the cap's size, that load fails after 15 s with "No space left on device". On a larger one the cap would be passed, against promise 49.

**Cause.** The gate never hears that the files were closed. A removal waits 5 s for it, and then counts them as free.

**Tried.** Four cases were run: with binds and without, and with the files open or closed at the stop. Only this one kept memory. So a removal that waited without limit would hang loads in the other three, which end after 5 s.

**Fix.** If the gate has not gone after those 5 s, and a file is open anywhere or is still bound in it, nothing is unlinked (`see_off`). The removal or the trim fails, as one that meets an immutable file does:
the room stays charged, the log names the cause, and it is tried again. Since the files keep their names, the next agent charges them too.
Charging each file until the kernel ends its watch, as [W14a](W14a-deleted-but-open.md) does, was not built: a restart would forget it.

On real processes, one run each: the load waited and then succeeded, also across a restart, for a trim, and with binds and a stopped `chainload gate`. The last two got ENOSPC before.
`evict` failed, `--no-wait` gave 75, and a load that had another victim took 5.1 s.

**What it bred,** found by a separate test of the newest fixes, by a model. A load began on credit during those 5 s, and then stalled its chain, even with `--no-wait`.
A removal now gives no credit until its gates have gone. The test below checks that too.
That left `--no-wait` hanging if the files were to be trimmed, since a failed trim is begun again at once. It is now refused once a trim that it waited for has freed nothing, which takes about 6 s
(`test_no_wait_does_not_wait_for_a_trim_that_fails`).

**Test.** `test_it_is_not_used_before_it_is_free` in `python/tests/test_frozen_gates.py`, for an eviction and a trim. Both fail without the fix.

**Cost.** A load that needs that room waits until the gate is continued or killed, and so do those queued behind it. On a tmpfs larger than the cap it used to pass the cap instead.
