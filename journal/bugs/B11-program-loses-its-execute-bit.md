# B11. A program arrives without its execute bit, and nobody is told
Status: fixed

**Found by** a separate test of troubles that other projects report, by a model.

**How it showed.** The stub of a Triton backend arrived with mode 444.

**Cause.** A version is only paths and bytes, as is promised, and `publish` said nothing.

**Fix.** `publish` names each script or ELF program that has the bit, as it names empty folders. The bit cannot be delivered: one digest would then give readers different things. Programs in an image's layers are not named.

**Test.** `python/tests/sources/test_vouching.py::test_publish_names_a_program_that_readers_cannot_run`.

**Cost.** None.
