# C26. In Python, another version's `TensorPlace` gives shifted values
Status: fixed

**Found by** a separate test of the clients, by a model.

**How it showed.** A program listed its tensors once, and used the places for the next checkpoint, whose header was longer. It got wrong values, and no error.

**Cause.** A place did not know its version.

**Fix.** A listed place keeps its digest, and `open` and `Model.tensor` refuse another's with `BadRequest`. Rust's is C26b.

**Test.** `test_a_place_is_good_only_for_its_own_version` in `python/tests/test_parts.py`.

**Cost.** A program must list each version's tensors, even if their places are the same.
