# T15a. Files after a blank block of a tar were left out in silence
Status: fixed

**How it showed.** A layer of two tars joined with `cat` was published with only the first one's files, and `publish` exited with 0. So was one with a header
of zeros in its middle, and a folder's entry with a size hid the file after it.

**Cause.** The first block of zeros was taken for the end, and nothing looked beyond it.

**Fix.** All that follows must be zeros, and at most 4 MiB. A folder with a size is refused.

**Test.** Three more forms in `python/tests/sources/test_layers.py::test_a_layer_that_would_be_unpacked_otherwise_is_refused`, which fail without the fix.

**Cost.** At most one more small request for an ordinary tar.

**Review.** A separate review tried 17 more tars. Junk up to 5 MB after the end, a blank start and a folder sized by a PAX header were refused. GNU, PAX, `tar -A`, records of up to 4 MB
and missing end blocks gave the folder's version. None gave another. A sound tar with 8 MB of padding is refused, as the fix says.
