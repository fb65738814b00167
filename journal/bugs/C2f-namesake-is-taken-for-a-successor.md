# C2f. A server whose script has its launcher's file name loses its model
Status: fixed

**Found by.** A separate test of the clients, by a model.

**How it showed.** `launcher/main.py` opened a model, started `server/main.py` with the path in a file, and exited. The server opened a draft model, and `evict` then removed the main one.

**Cause.** The fix of [C2c](C2c-successor-keeps-its-ancestors-leases.md) bred it: it knew a program by its file's name alone.

**Fix.** In doubt the lease stays. A successor must run the same file, or one with the same name and text. To drop the rule would bring C2c back.

**Test.** `test_only_a_successor_lets_go_of_its_dead_launchers_lease`, with a namesake.

**Cost.** A successor whose script has both moved and changed keeps its launcher's lease, unless that closes its model.
