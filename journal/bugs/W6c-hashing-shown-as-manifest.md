# W6c. A reader that waited for the hashing after a restart was told "finding the manifest"
Status: fixed

**How it showed.** For as long as the hashing took, which may be a minute, progress and the error at `--timeout` said "finding the manifest,
with 0 of 0 bytes". `--timeout` itself held.

**Cause.** A load of a version that is whole never left its first step, since it never used to wait.

**Fix.** It says "restoring, waiting for its files to be verified". A compile cache now loads meanwhile.

**Test.** `crates/cli/tests/cluster/local/hand_over.rs::a_reader_that_waits_for_a_hash_is_not_told_that_it_waits_for_the_manifest`, which
fails without the fix.

**Cost.** None.

**Review.** Kept a 400 MB file hashing by touching it. Plain, early and `--no-wait` readers, and those of two versions in either order, all named the verifying at their
timeout. With 0.15 s and a starved agent, they still named the manifest.
