# B210. Publishing again leaves a manifest open, if its version has two names
Status: open

**Found by** a separate reading of changed tests. It is the rest of [B108](B108-manifest-is-never-narrowed.md), and 0.4.0 has it too.

**Cause.** A version that has another name is never narrowed.

**Fix.** None. Narrowing it was tried, and undone: someone's private `publish` under a second name then locked agents out of production, whose manifest 0.4.0 had opened on the operator's word, and left no mark of that.

**Test.** `test_publishing_again_closes_a_version_that_has_two_names`, which is expected to fail.

**Cost.** None.
