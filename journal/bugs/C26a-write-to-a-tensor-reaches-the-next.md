# C26a. `Model.tensor` shows an earlier caller's write
Status: fixed

**Found by** a separate test of the clients, by a model.

**How it showed.** After `part.tensor("w").mul_(2)`, the next `part.tensor("w")` was doubled. From a whole file it was not.

**Cause.** A file's ranges have one private, writable mapping for the life of the `Model`.

**Fix.** The guess that a fresh mapping needs a descriptor was wrong: `mremap` with `MREMAP_DONTUNMAP` makes one from the old. Each writable tensor gets its own. Before Linux 5.13 it gets a copy.

**Test.** `test_a_write_to_one_tensor_does_not_reach_the_next`.

**Cost.** One mapping for each live tensor, as from a whole file.
