# C26b. In Rust, another version's `TensorPlace` gives shifted bytes
Status: open

**Found by** a separate test of the clients, by a model.

**How it showed.** `Lease::tensor` gives the bytes at the old offsets, with no error. It was found by reading, beside C26.

**Cause.** A place does not know its version.

**Fix.** None. It needs the digest, which is a new field in a struct that programs can build.

**Test.** `a_place_from_another_version_gives_no_shifted_tensor` in `crates/cli/tests/cluster/local/oddities.rs`, which is expected to fail.

**Cost.** None.
