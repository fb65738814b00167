# T14. An OCI digest does not fix what is published from a tar
Status: fixed

**How it showed.** A registry that lied in small reads swapped two files and dropped a third. The layer's checksum still passed.

**Found by** the first reviews, of fe1f93d.

**Cause.** A tar's headers, and each layer's first bytes, were read apart from the bytes that were verified.

**Fix.** Each such read is remembered by its hash, and compared while the layer is verified. An archive is verified even if it
seems to hold nothing that was chosen.

**Test.** `python/tests/sources/test_layers.py::test_forged_headers_do_not_choose_an_archives_files` and
`test_forged_first_bytes_do_not_pass_an_archive_off_as_a_file`, which fail without the fix.

**Cost.** An archive from which nothing is chosen is read whole, unless `--exclude` names its layer.

**Review.** After a merge, every tar made `publish` panic (T14a). With that mended, the first reproduction was rerun; the rest was only read.
A second review forged three more sets of headers, with other names, an early end and one file for all. Each failed.
