# N504. A freeze of 20 s at the only node that can read fails the loads that borrow through a mate
Status: open

**Found by** a separate test of [N502](N502-frozen-holder-fails-loads-behind-a-mate.md)'s fix, by a model. 0.4.0 has it too.

**How it shows.** Five agents of a rack had a bad credential, and borrowed from the sixth, which froze in mid-load. In 3 runs of 5, two to four loads exited with 77 after 8 s. If it froze before its first chunk had landed, all did. That breaks promises 6 and 12.

**Cause.** N502's fix holds up the inquiry for a fetch from a peer that was broken off, and not for one from a lender. Those who never borrowed from it directly do not call it again.

**Not tried.** A lender's refusal and its silence end a fetch alike, so to count both would make every hopeless load wait 25 s. The outcome of a fetch would first have to tell them apart.

**Test.** `denied_loads_wait_20_seconds_for_their_only_lender`, in `testing/sim/tests/sim/absent_helpers.rs`, is expected to fail.
