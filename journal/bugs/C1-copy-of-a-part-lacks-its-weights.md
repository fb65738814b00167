# C1. A copy of a part's folder had no weights
Status: fixed

**Found by.** A separate test of the known limits, by a model.

**How it showed.** `cp -a`, `tar` and `find -type f` exited with 0 on a part's folder, and had none of its bytes.

**Cause.** The folder's entries were symbolic links into the tier.

**Fix.** They are [hard links](../hard-links-for-parts.md). A part with files in the other tier is shown by a gate, as a spread version is.

**Test.** `crates/cli/tests/cluster/local/gates/volumes/views.rs` crosses views, kinds of version, starts and gates.

**Cost.** A spread part depends on its gate. A new part of an immutable version fails to load while `chainload gate` is down, since the flag must be lifted to link a file.
