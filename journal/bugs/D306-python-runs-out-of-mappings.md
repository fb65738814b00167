# D306. Python failed after 32,606 tensors or reads of a whole model
Status: fixed

**Found by** a separate test of one node at its limits, by a model.

**Cause.** Each call mapped the file anew, which took two mappings and the file's whole length in addresses.

**Fix.** A file has one mapping, for as long as any of its bytes are kept.

**Test.** `test_a_file_is_mapped_once_however_many_of_its_bytes_are_kept`.

**Cost.** A PyTorch tensor is writable, so each still takes one mapping of its own, as those of a part do.
