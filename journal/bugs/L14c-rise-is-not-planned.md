# L14c. A pinned version that lies in both memory tiers waits for itself under `--tier accel`
Status: fixed

In 0.3.0 [a copy never moves](../copies-never-move.md). Such a load is refused at once, and told to unpin. The test is `a_pinned_one_is_copied_up_if_there_is_room_and_is_otherwise_refused_at_once`. What follows is from before that.

**How it showed.** The accelerator had room for the version, but not for a second copy. The load waited for space "held by" that version until its timeout. No data is lost, and a plain `run` is served.

**Found by.** A separate review of L14a's fix, on real processes.

**Cause.** Room is planned for a whole second copy, and files are moved only in place of evicting the first. So another version may also be evicted where the move alone would fit,
and an unpinned one that would fit to the last page is still evicted for itself.

**Fix.** None. A move takes files from the version's path for a while, which a pin is there to prevent. `unpin` it first.

**Test.** `crates/cache/src/tests/rising.rs::a_pinned_version_rises_too` is expected to fail.
