# S7g. Each connection that an agent served took 107 kB
Status: fixed

**How it showed.** After the fix of S7f, 8,000 idle streams from one address took an agent from 17 to 876 MB. Before it, they had taken it to 96.
**Found by** a separate review that reviewed the network code, on real processes.
**Cause.** A connection's task is as large as its largest branch, and that of lending held an errand's 25 kB four times.
**Fix.** An errand is boxed.
**Test.** `the_task_of_a_connection_is_small` in `relay/src/peers/server.rs`, which fails without the fix.
**Cost.** One allocation for each errand.
**Review,** by a separate review. On a real agent, 8,000 idle streams took memory from 17 to 129 MB, against 876 MB before the fix.
