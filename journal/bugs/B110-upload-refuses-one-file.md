# B110. `--upload` refuses one file, and a refusal hides `--upload`
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** A GGUF could not be uploaded. `publish` of a folder outside a directory store said that publishing copies nothing.

**Cause.** The path was opened as a folder, and the message was older than the flag.

**Fix.** The file is taken alone from its folder, and the message names the flag.

**Test.** `python/tests/sources/test_private_uploads.py::test_one_file_is_uploaded_alone`.
