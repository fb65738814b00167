# B17. A tiny layer, or crowded headers, use up `publish`'s memory
Status: fixed

**Found by** a separate test of the limits on input, by a model.

**How it showed.** A layer of 347 bytes took 2 GB, as did six headers of 76 MB.

**Cause.** Every prefix of a path of 60,000 folders was kept, and so was every tensor's name.

**Fix.** A path has at most 4,096 bytes, and a layer's names 128 MiB. A header is read entry by entry, and past 65,536 names none is kept.

**Test.** `python/tests/sources/test_image_trees.py::test_a_path_that_no_system_could_hold_is_refused`. `python/tests/sources/test_vouching.py::test_the_names_in_crowded_headers_are_not_kept`.

**Cost.** For a larger header, there is no warning of a tensor that the index names in vain.
