# H7a. An agent that was killed while its disk hung kept its successor out
Status: fixed

**How it showed.** After SIGKILL on a frozen disk, the next agent said "another agent is serving", until the disk answered. Readers that were waiting waited on.

**Cause.** The stuck thread keeps the table of descriptors, and with it the socket's lock, the tiers' locks, the ports and the readers' connections.

**Fix.** Each lock is held by an idle thread with a table of its own, which dies at once (`MortalLock`). A successor that gets the lock, and finds the old socket still open after 5 s,
does without the ports as it does when another user has them. A client whose agent is silent looks every 2 s whether the socket has been replaced, and then calls the new one.

**Test.** In `crates/cli/tests/cluster/local/disks/hangs.rs`: `an_agent_that_is_stuck_on_its_disk_lets_its_successor_in_even_if_it_is_killed`, which was expected to fail before the fix, and
`the_successor_of_one_that_was_killed_does_without_its_ports_and_takes_over_its_waiting_reader`, which fails without the client's part.

**Cost.** Up to four idle threads. Such a successor starts 5 s late, and keeps another port, which firewalls may block, until it is restarted. It has no metrics or probes until the disk answers.
To peers, the dead agent looks frozen. It needs `close_range` (Linux 5.9); without that, a killed agent keeps its locks as before.

**Review.** Of four agents started at once on one tier, one lived, 40 times of 40. A stopped agent kept its tier, also from fe1f93d and the reverse, and so did one whose tier had been wiped. Deleting the socket's lock file showed [H7c](H7c-second-agent-takes-the-socket.md). The tests' wait for the `lock` threads is as strict, since the old build has none.
By another reading, the waits in `hangs.rs` drop no assertion: one waits for the line that it then reads, and the other for the locks to have gone.
The client's test failed with its check taken out. Python had no such check: [H7f](H7f-python-waits-for-a-killed-agent.md).
