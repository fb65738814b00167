# S21. A member read files that were never published, through a lender
Status: partly fixed

**How it showed.** An errand names a file, a range and a hash, and the answer tells whether they match, so 256 guesses give a byte. A token that `--include` had left out was read in 0.7 s.
If a version was published from the store's root, any file of the store could be. The false hashes also set `storage_failing`.
**Found by** a tester who reviewed the network code, on real processes. It takes the secret.
**Cause.** A lender had no manifest, and took the errand on trust.
**Fix.** From the first errand that storage does not bear out, and until it restarts, a lender checks every errand against the version's manifest (`relay/src/origin/scrutiny.rs`). That covers the guesses in flight too.
**What is left.** Until that first miss, each agent confirms right guesses, so a member can test one guess on each: across a large fleet, that is a few bytes. Until then an errand's length is also the caller's word, up to 256 MiB.
Checking from the start would close both. But every lender would then read every version's manifest before its first chunk, up to 18 MB for 640 GB, and that was not measured on a fleet.
**Test.** In `crates/relay/src/tests/lenders.rs`, `a_file_that_was_not_published_cannot_be_read_by_guessing` fails without the fix. `not_even_a_first_guess_at_such_a_file_is_confirmed` is expected to fail.
**Cost.** None while storage is sound. An agent that has met a false errand, or a file that was gone or changed, reads the manifest of each version that it lends, and lends none whose manifest it cannot read. It keeps 8 bytes a chunk, for 16 versions.
