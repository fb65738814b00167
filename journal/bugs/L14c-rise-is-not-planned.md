# L14c. A pinned version that lies in both memory tiers is refused under `--tier accel`
Status: open

**How it showed.** The accelerator had room for the version, but not for a second copy. The load waited for space "held by" that version until its timeout. No data is lost, and a plain `run` is served.

**Found by.** A separate review of L14a's fix, on real processes.

**Cause.** Room is planned for a whole second copy, and files are moved only in place of evicting the first. So another version may also be evicted where the move alone would fit,
and an unpinned one that would fit to the last page is still evicted for itself.

**Fix.** None. A move takes files from the version's path for a while, which a pin is there to prevent. `unpin` it first.
Since [D7](D7-load-waits-for-its-own-version.md) the load is refused at once, and says so.

**Tried, and not kept.** We let a pinned version rise like any other. It fetched nothing in 10 runs of 10. But in each, two or all four of its files had left their places before the path was moved,
so a server that uses the pin with no lease would have lost them. Hard links would keep both copies whole, but the ledger cannot charge one file to two copies. That was not built.

**Test.** `crates/cache/src/tests/rising.rs::a_pinned_version_rises_too` is expected to fail.
The simulator's crowded seed 392 was once put down to this bug. Its cause was [D501](D501-passer-spreads-what-another-awaits.md). Seeds 1901 and 3460, which CI does not play, do meet this one.
