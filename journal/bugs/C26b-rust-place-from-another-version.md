# C26b. In Rust, another version's `TensorPlace` gives shifted bytes
Status: fixed

**Found by** a separate test of the clients, by a model.

**How it showed.** `Lease::tensor` gives the bytes at the old offsets, with no error. It was found by reading, beside C26.

**Cause.** A place does not know its version.

**Fix.** A place has the digest that it was listed from, and `Lease::tensor` refuses another version's.

**Test.** `a_place_from_another_version_gives_no_shifted_tensor`.

**Cost.** A program that builds a `TensorPlace` itself must add `version: None`.
