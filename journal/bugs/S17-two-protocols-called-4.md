# S17. Two protocols that could not talk both called themselves 4
Status: fixed

**How it showed.** Builds of 0de7aac and fe1f93d admitted each other and then stalled, with nothing in the log.
**Found by** the first reviews, of fe1f93d.
**Cause.** The snapshot of the messages was accepted seven times without a new number.
**Fix.** The protocol became 6 ([now 8](S17a-two-protocols-called-6.md)), and speaks to nothing older. 5 is skipped, because builds of 4 would take it for their neighbour.
**Test.** `crates/wire/tests/wire/admission.rs::the_builds_from_before_the_first_release_are_refused_by_name`, which fails
without the fix.
**Cost.** No rolling upgrade from an earlier build: the two kinds refuse each other, say so, and each reads its own copy.
**Review.** Greetings of versions 0 and 4 to 8 got no proof from a real agent. The changed test of `version.rs` was only read.
A real agent of fe1f93d and one of this build each named the other's version in its log, and each loaded alone.
