# T15a. Files after a blank block of a tar were left out in silence
Status: fixed

**How it showed.** A layer of two tars joined with `cat` was published with only the first one's files, and `publish` exited with 0. So was one with a header
of zeros in its middle, and a folder's entry with a size hid the file after it.

**Cause.** The first block of zeros was taken for the end, and nothing looked beyond it.

**Fix.** All that follows must be zeros, and at most 4 MiB. A folder with a size is refused.

**Test.** Three more forms in `python/tests/sources/test_layers.py::test_a_layer_that_would_be_unpacked_otherwise_is_refused`, which fail without the fix.

**Cost.** At most one more small request for an ordinary tar.
