# S17a. Two protocols that could not talk both called themselves 6
Status: fixed

**How it showed.** An agent of bc0019a and a later one admitted each other, and `status` called both well. A load that needed the other's copy failed as "not published",
and one from a sound store waited for over 14 s while the two kept electing each other. Nothing in the log said why.
**Cause.** As in [S17](S17-two-protocols-called-4.md): a follower's state and several commands changed, and the snapshot was accepted without a new number.
**Fix.** The protocol is 8, and speaks to nothing older. 7 is skipped, because builds of 6 would take it for their neighbour.
**Test.** `crates/wire/tests/wire/admission.rs::the_builds_from_before_the_first_release_are_refused_by_name`, which fails without the fix.
**Cost.** No rolling upgrade from a build of 6: the two kinds refuse each other, say so, and each reads its own copy.
**Review.** A real agent answered a caller with the secret at 8 and 9, and gave no proof at 4, 6, 7 or 10. No older build was run. The history shows the snapshot of 8 accepted twice more in the ten minutes
after it was made, as the test's own advice allowed, so builds between 508e811 and 5437fa2 cannot talk to later ones either. That advice now asks for a new number unless earlier builds can ignore the change.
