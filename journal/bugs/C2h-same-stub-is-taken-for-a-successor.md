# C2h. A server whose `__main__.py` is the same stub as its launcher's loses its model
Status: fixed

**Found by.** A separate test of a node's fixes, by a model.

**How it showed.** `python -m launcher` opened a model, started `python -m server` with the path in a file, and exited. The server opened a draft model, and `evict` then removed the main one. With a comment added to one stub, `evict` was refused.

**Cause.** The first fix of [C2f](C2f-namesake-is-taken-for-a-successor.md) bred it: it took files with the same name and text for one program.

**Fix.** A guess may keep a lease, but never end one. The rule for successors is deleted. To compare the modules' names too would have mended only this case, and not a script that starts itself.

**Test.** `test_a_server_that_opens_another_model_keeps_its_dead_launchers_lease`, with the same file and with a copy.

**Cost.** [C2c](C2c-successor-keeps-its-ancestors-leases.md) is open again.
