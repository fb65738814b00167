# P7. With default flags, a reboot while etcd was down sent every node to storage
Status: fixed

**How it showed.** 16 nodes of one domain read 16 copies. With `/run` kept, they read one.

**Found by** the first reviews, of fe1f93d.

**Cause.** With the disk tier off, peers were remembered beside the socket, and `/run` is a tmpfs. The chart gave no
`--state-dir`. The file was not synced either.

**Fix.** If the socket is under `/run`, the default is a folder under `/var/lib/chainload/state`, or else under the user's
`~/.local/state`. It is named for the socket, so that agents on one machine keep apart. An agent with etcd whose folder is in
memory or under `/tmp`, or cannot be written, warns at its start and in `doctor`. The chart uses the host's disk, and the file is synced.

**Test.** `crates/cli/tests/cluster/local/setup.rs::with_default_flags_peers_are_remembered_on_a_disk` and
`an_agent_that_will_forget_its_peers_says_so`, and
`python/tests/test_chart.py::test_peers_are_remembered_on_the_hosts_disk_with_the_disk_tier_off`, which fail without the fix.

**Cost.** One `fdatasync` for each change of the view, at most twice a second, and off the path of any load. Peers that were
remembered under `/run` are not carried over.

**First review.** A socket under `/tmp` passed for lasting, and each agent with a socket in a scratch tmpfs left a folder in `/var/lib`.
Now only a socket under `/run` moves the state there, and the others warn;
`setup.rs::an_agent_whose_socket_is_in_a_scratch_folder_keeps_its_peers_there_and_warns` failed before. The test of default flags
now uses the real default socket.

**Review.** Of the state folder: only read, with the unit's `StateDirectory`, and reran its tests. `with_default_flags_...` keeps its
assertions and now uses the real default socket, so it is as strict.
