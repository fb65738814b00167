# L14c. A pinned version that lies in both memory tiers is refused under `--tier accel`
Status: open

**How it showed.** The accelerator had room for the version, but not for a second copy. The load waited for space "held by" that version until its timeout. No data is lost, and a plain `run` is served.

**Found by.** A separate review of L14a's fix, on real processes.

**Cause.** Room is planned for a whole second copy, and files are moved only in place of evicting the first. So another version may also be evicted where the move alone would fit,
and an unpinned one that would fit to the last page is still evicted for itself.

**Fix.** None. A move takes files from the version's path for a while, which a pin is there to prevent. `unpin` it first.
Since [D7](D7-load-waits-for-its-own-version.md) the load is refused at once, and says so.

**Test.** `crates/cache/src/tests/rising.rs::a_pinned_version_rises_too` is expected to fail.
