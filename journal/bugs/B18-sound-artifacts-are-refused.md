# B18. Sound stores and artifacts are refused
Status: fixed

**Found by** a separate test of what we assume of other services, by a model.

**How it showed.** A server that answers a whole file's range with 200, an Ollama model with two licences, and a zip named `.pth.tar` could not be used.

**Cause.** We went by the status, the media type and the name.

**Fix.** An answer that has just the bytes asked for is taken, repeated layers are numbered, and a zip is known by its bytes. [B18a](B18a-more-that-is-sound-is-refused.md) is left.

**Test.** `python/tests/sources/test_refusals.py::test_a_whole_file_may_come_as_a_plain_answer`. The other two are in `test_image_trees.py`.

**Cost.** None.
