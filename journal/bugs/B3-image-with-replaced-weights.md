# B3. An image is published with weights that a later layer replaced
Status: fixed

**Found by** a separate test of what we assume of other services, by a model.

**How it showed.** A later layer named its files `/models/...`. With `--include models` it was skipped, and readers got the earlier weights.

**Cause.** Files were chosen by each entry's spelling, layer by layer. A later link or file in place of their folder, and a write through a link, were missed alike.

**Fix.** `source/oci/tree.rs` plays all layers on one tree, and refuses the image unless each chosen file ends up there as it was taken. It replaces the separate checks of deletions and of folders. A separate test of this fix found that a deletion through a link was still missed, which is mended too.

**Test.** `python/tests/sources/test_image_trees.py::test_a_file_that_a_later_layer_displaces_is_not_published`.

**Cost.** The names of all entries are kept, up to 128 MiB for a layer.
