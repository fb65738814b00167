# C2c. A Python server's successor keeps its dead ancestors' leases
Status: fixed

**Found by.** A separate test of the readers' fixes, by a model.

**How it showed.** Each server started the next by `subprocess`, and exited with its model open. With room for two versions, the third queued until its timeout.

**Cause.** The fix of [C2](C2-live-server-loses-its-lease.md) bred it: a keeper stays for every descendant.

**Fix.** A successor lets go, before it asks for room. That is a descendant which runs the same script or module, opens a model itself, and has no model's path in its arguments or environment. A token now names its reader's program. The successor drops the token, and holds an empty `memfd` of that name, by which the keeper leaves it and its descendants out.

**Attempts.** Two wider rules were not built, since each would evict a live server's files. To count only those that have a file open misses a server that reads late. To let go for any descendant that opens a model misses an engine that is given one path and opens a draft model itself.

**Test.** `test_only_a_successor_lets_go_of_its_dead_launchers_lease`.

**Cost.** The rule is a guess at intent. A successor that is another program, or a shell that waits for one, still keeps the lease unless the launcher closes its model. A script that starts itself, passes the path in a file and opens another model must pass `model.fileno()`, as in 55530738.

**What it left.** A lease that lasts while anything that its reader started runs is what promises 48 and 125 ask.
