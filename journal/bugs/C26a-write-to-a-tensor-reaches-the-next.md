# C26a. `Model.tensor` shows an earlier caller's write
Status: open

**Found by** a separate test of the clients, by a model.

**How it showed.** After `part.tensor("w").mul_(2)`, the next `part.tensor("w")` was doubled. From a whole file it was not.

**Cause.** A file's ranges have one private, writable mapping for the life of the `Model`.

**Fix.** None. A fresh mapping for each call needs a descriptor for each file, which `Sparse` does not keep, since there may be thousands.

**Test.** `test_a_write_to_one_tensor_does_not_reach_the_next` in `python/tests/test_parts.py`, which is expected to fail.

**Cost.** None.
