# C2f. A server whose script has its launcher's file name loses its model
Status: fixed

**Found by.** A separate test of the clients, by a model.

**How it showed.** `launcher/main.py` opened a model, started `server/main.py` with the path in a file, and exited. The server opened a draft model, and `evict` then removed the main one.

**Cause.** An attempt at [C2c](C2c-successor-keeps-its-ancestors-leases.md) bred it: it knew a program by its file's name alone.

**Attempts.** At first a successor had to run the same file, or one with the same name and text. That bred [C2h](C2h-same-stub-is-taken-for-a-successor.md).

**Fix.** No descendant is taken for a successor.

**Test.** `test_a_server_that_opens_another_model_keeps_its_dead_launchers_lease`, with a namesake.

**Cost.** C2c is open again.
