# H7a. An agent that is killed while its disk hangs keeps its successor out
Status: open

**How it showed.** After SIGKILL on a frozen disk, the next agent says "another agent is serving", until the disk answers. Nothing is lost, and running readers go on.

**Cause.** The stuck thread keeps the table of descriptors, and with it the socket's lock, the tiers' locks and the port.

**Fix.** None yet. Each thread that touches the disk would need a table of its own. But those threads share open files with others, and wake the agent's runtime
through a descriptor. A separate process for the disk would do it.

**Test.** `crates/cli/tests/cluster/local/disks/hangs.rs::an_agent_that_is_stuck_on_its_disk_lets_its_successor_in_even_if_it_is_killed`, which is expected to fail.

**Cost.** None.

**Review.** Only read. A thread with its own table of descriptors could hold the locks, and would die at once. But the port, and the connections of waiting readers, would still stay open.
