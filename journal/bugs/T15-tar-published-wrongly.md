# T15. Five forms of OCI layer are published with the wrong files
Status: fixed

**How it showed.** A sparse file got a wrong name and wrong bytes, a deleted file stayed, and three kinds of compressed tar became
one packed file.

**Found by** the first reviews, of fe1f93d.

**Cause.** What was not recognised was taken for a plain file.

**Fix.** Sparse members, whiteouts, and global headers that set a name or a size are refused. So is a title such as `x.tar.br`,
and any compressed layer but a `.gz` whose first bytes unpack to something other than a tar. A title that ends in `.tar` is always
read as one.

**Test.** `python/tests/sources/test_layers.py::test_a_layer_that_would_be_unpacked_otherwise_is_refused`, which fails without the
fix.

**Cost.** A single `.zst`, `.xz`, `.lz4` or `.bz2` file now needs a media type that ends in `.raw`. Versions that are already
published still load.

**Review.** The first reproduction was rerun, and the fix was otherwise only read. The test in `descriptor.rs` now uses a whole gzip, and is as strict.
A second review tried 18 more odd layers, which gave T15a. A tar that is cut between two files is taken as it is, as `tar` takes it, and an empty folder in a later layer hides no file.
