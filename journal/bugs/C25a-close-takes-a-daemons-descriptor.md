# C25a. `Model.close` closes one of a daemon's own files
Status: fixed

**Found by.** A separate test of the clients, by a model.

**How it showed.** A program opened a model early, closed its descriptors, and opened files. After `close`, its writes to one landed in another.

**Cause.** The watcher's badge was mapped by the `mmap` module, which keeps a descriptor and closes that number blindly.

**Fix.** It is mapped through the C library, with no descriptor.

**Test.** `test_closing_an_early_model_closes_no_file_of_a_daemons`.

**Cost.** None.
