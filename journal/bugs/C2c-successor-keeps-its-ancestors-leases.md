# C2c. A Python server's successor keeps its dead ancestors' leases
Status: fixed

**Found by.** A separate test of the readers' fixes, by a model.

**How it showed.** Each server started the next by `subprocess`, and exited with its model open. With room for two versions, the third queued until its timeout.

**Cause.** The fix of [C2](C2-live-server-loses-its-lease.md) bred it: a keeper stays for every descendant.

**Tried.** A successor let go before it asked for room. That was a descendant which ran the same program, opened a model itself, and had no model's path in its arguments or environment.
A token named its reader's program. The successor dropped the token, and held an empty `memfd` of that name, by which the keeper left it and its descendants out.
This cured the symptom, but twice had a live server's model evicted, and was undone: when a program was known by its name ([C2f](C2f-namesake-is-taken-for-a-successor.md)), and then by its file, or its name and text ([C2h](C2h-same-stub-is-taken-for-a-successor.md)).

Two wider rules were not built, since each would do the same. To count only those that have a file open misses a server that reads late. To let go for any descendant that opens a model misses an engine that is given one path and opens a draft model itself.

**Why no sign will do.** Take a script that starts itself and exits, and whose second process opens another model. That may be the next version, and the first is then not needed. Or it is a draft model, and the process will later read the first one's path from a file.
Until that read both have made the same calls, and they need opposite answers. Only the launcher knows.

**Fix.** The launcher says so: a child has the lease only if it is given `fileno()`. See [the rule](../leases-by-ancestry.md).

**Test.** `test_a_successor_lets_go_of_its_dead_launchers_lease`.

**Cost.** A child that outlives its launcher, and is given only the path, has no lease.
