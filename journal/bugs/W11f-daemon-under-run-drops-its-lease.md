# W11f. Under `run`, a daemon that closes its descriptors had no lease
Status: fixed

**Closed in 0.3.0.** `run`'s own keeper holds the lock while any process has the mark and may load, whatever its user ([the design](../staying-run.md)). `a_daemon_that_changes_its_user_keeps_the_lease_even_out_of_the_agents_sight` tests it. A daemon that resets `ulimit -x` gives up its lease, as the manual says. The rest of this file is of 0.2.0.

**How it showed.** The command forked and exited, and its child closed every descriptor. The model could then be evicted. Files that are already open or mapped keep their bytes.

**Cause.** A child's share in a lease was its descriptor, and the agent tied the lease only to the command's own process.

**Fix.** `run` puts a random mark in its soft limit on file locks, which Linux ignores and children inherit. A tie lasts while some process has that mark, and the reader's
user and groups. Once the reader has ended, the agent searches `/proc` for one, off its main thread and the ledger's lock. It needs no privilege for that.
**Still open** if the daemon changes its user, its groups or that limit, if the caller had set that limit, or if the agent cannot see the reader in `/proc`. A daemon of a second `run`, which the command
has forked, has only that one's leases. Keep such a server in the foreground, or pin the version.

**Attempts at the rest.** These were built, and run on real processes:

| attempt | what came of it |
| --- | --- |
| The mark counts for any user. | A daemon that dropped root kept its lease. But `nobody`, whose own `run` got 77, copied the mark from `/proc` to a `sleep`, and so held the model. |
| It counts for the reader's user, whatever the group. | `nobody` held root's model within a second, by stopping its own `sudo` while that was root. In 510 runs of `sudo`, none was caught with root's group too. |
| A file that is open or mapped is a lease, as `F_SETLEASE` tells. | A daemon that mapped a file was safe, but not one that had yet to open it, or had read and closed it. The agent's own reads for peers and the scrub count too: five of the cache's tests failed, and three hung. |
| Search whenever a lease is looked at, under the lock. | A cached start took 59 ms for 13 among 750 processes, and 165 ms among 2,750, in a debug build. |

These were only weighed. A mark in the environment cannot be read by an agent without capabilities, as in the unit and the chart. If `run` stayed and adopted orphans, its caller
would wait for the daemon's whole life. Few containers may make a cgroup.

**Test.** `crates/cli/tests/cluster/local/daemons.rs::a_daemon_keeps_the_lease_through_a_restart_of_the_agent_and_ends_it` and
`python/tests/test_processes.py::test_a_daemon_under_run_that_closes_its_descriptors_keeps_its_lease`, which fail without the fix.
`a_daemon_that_changes_its_user_keeps_the_lease` is expected to fail.

**Cost.** Any process that the command leaves now holds the model, even one that never reads it. The command sees another `ulimit -x`. In the second after a reader ends, `ls`, `evict`
and a load that needs room wait for one search: about 30 ms among 750 processes, and up to 100 ms among 2,750, in a debug build. A version that is cached where it will stay does not wait.
An abandoned early load goes on for up to a second more. Whoever has the reader's user and groups can prolong its lease. Agents of earlier builds ignore the mark.
Each second in which a reader ends costs the agent a search, so its CPU grows with the machine's processes, and any user can slow it by starting more.
A `tmux` server that the command starts holds the model until it ends.

**Review.** It broke in three ways, which are fixed: [W11h](W11h-rollback-cannot-read-a-marked-tie.md), [W11i](W11i-each-waiting-load-searches.md) and [W11j](W11j-dead-readers-in-a-former-tier.md). These then held on real agents:
`evict` and `--no-wait` straight after `run`, 40 times; 20 daemons, each refused and then killed; a stopped daemon; one that forks and exits every 20 ms; `--with`, `--early`, and a `run` that becomes another;
`tmux`; a daemon or a `run` in its own pid namespace; a lower limit, which is kept; and `hidepid`, where only a daemon of the agent's user has a lease, as the known issue says.
A delay in `/proc` holds up `ls`, `evict` and loads that need room for as long as it lasts. Only read: the check of the user and groups, beyond its test. Not tried: `sshd`, `sudo`, a process that hangs in the kernel, and 400 agents.
