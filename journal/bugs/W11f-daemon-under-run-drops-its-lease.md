# W11f. Under `run`, a daemon that closes its descriptors has no lease
Status: open

**How it showed.** The command forked and exited, and its child closed every descriptor. The model could then be evicted. Files that are already open or mapped keep their bytes.

**Cause.** A child's share in a lease is its descriptor, and the agent ties the lease only to the command's own process.

**Fix.** None. Keep the server in the foreground, or pin the version. Once the command has ended, nothing links the daemon to it. These were weighed on paper:

| option | what goes wrong |
| --- | --- |
| a mapping of the lock, as in [W11d](W11d-python-daemon-loses-its-lease.md) | It does not last through the exec that starts the command. |
| the agent follows the command's children | It misses a fork whose parent exits before the next look. |
| `run` stays, and adopts orphans | It no longer becomes its command, and its caller waits for the daemon's whole life. |
| a mark that children inherit, in the environment or in a limit | Anybody can copy it, servers overwrite their environment, and no child could give up a lease. |
| a cgroup | Few containers may make one. |

**Test.** `python/tests/test_processes.py::test_a_daemon_under_run_that_closes_its_descriptors_keeps_its_lease`, which is expected to fail.

**Cost.** None.

**Review.** None yet.
