# C6b. The link to the other memory tier is not checked
Status: fixed

**Found by.** A separate test of the readers' fixes, by a model.

**How it showed.** With both memory tiers on, root removed `tier-HASH` or pointed it elsewhere. The job saw no files, or other bytes, and `run` succeeded.

**Cause.** The check of [C6a](C6a-replaced-path-goes-unnoticed.md) read two links, and such a path has three.

**Fix.** It reads the third too. That link's name is a hash of its target, so Rust verifies it by the function that names it (`paths/src/links.rs`). Python has no BLAKE3, and compares it with where it led when the model was opened. A failure counts only if the path still leads through that link afterwards, since the agent may be moving it to another copy.

**Test.** `a_reader_whose_link_to_the_other_tier_is_replaced_fails` and `test_nor_does_one_whose_link_to_the_other_tier_is`.

**Cost.** Up to two more system calls in each check.
