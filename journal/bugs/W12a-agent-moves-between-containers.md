# W12a. A command that has closed its lock loses its lease if the agent moves to a container that cannot see it
Status: fixed

**Closed in 0.3.0.** `run` [always stays](../staying-run.md) and holds the lock, so it needs no tie. A client of the socket that asks for a tie and then closes its lock still needs `tie-keeper` for such a move, as the protocol's page says. The rest of this file is of 0.2.0.

**How it showed.** An agent in the reader's container tied the lease, and was killed. The next, in another container, evicted the model
under the command. Files that it has open or mapped keep their bytes, but it can open no more. The Helm chart's agent sees the whole machine, and is not affected.

**Cause.** The tier looked the same whether that container lived on or had ended with its agent, which is the usual case. So its ties were taken for dead.

**Fix.** Each agent starts one idle `tie-keeper`, which holds a lock on each tie until that process ends, and outlives the agent for so long.
Its pid namespace cannot end before its readers', so an agent that cannot see them goes by that lock. This covers every client.
**Still open** if the keeper is killed too, or Linux is older than 5.3. That again looks like a container that has ended, and any process
that could tell can be killed. To take such a tie for alive would keep a model for ever after each ordinary restart of a container.
A keeper beside each reader was rejected: it leaves a zombie for each `run` wherever process 1 reaps nobody.

**Attempts at the rest.** No agent can fix it. With the lock closed and the keeper dead, no process holds anything in the tier, and an agent cannot look into another pid namespace. So it sees the same for
a live reader and a dead one, and must be wrong about one. Both other ways were built, and run against the tests of leases:

| attempt | what came of it |
| --- | --- |
| Take such a tie for alive. | This test passed. But when a container simply ended, with its agent and its reader, the model could not be evicted: the test of that waited its two minutes, and failed. |
| Make no ties: `run` always stays as the parent, and holds the lock. | This test passed, and H23 cannot arise. But no `run` becomes its command any more. SIGSTOP left the command running, and H26a then holds for all. Each reader is four processes, and a cached start took 33 ms for 17, in a debug build. |

Two holds that need no descriptor were tried on their own. A mapping keeps the lock through `close_range`, but not through the command's `exec`. A System V semaphore with `SEM_UNDO` lasts exactly as long as
the process, and shows in another pid namespace. But it does not show in another IPC namespace, which a new container or pod has too, so it would pass the test and not cure the bug.

**Test.** `crates/cli/tests/cluster/local/leases.rs::a_lease_outlasts_the_agents_move_from_its_readers_container_to_another`, which fails without the fix.
`a_lease_outlasts_such_a_move_although_its_keeper_was_killed` is expected to fail.

**Cost.** One idle process of 2 MB for each agent that is not process 1, and one for each earlier agent whose readers still run. Where process 1 reaps
nobody, each restart of the agent leaves a zombie. The systemd unit has
`KillMode=process`, which has not been run under systemd. With the default mode, SIGTERM ends the keeper at once.

**Review.** No keeper was left after five kills of the agent, it had 3 descriptors after 100 readers, and three restarts beside a reader left one, which
ended with it. It held no port and no tier's lock, and a stopped or killed one held up no reader and no `evict`. Refusing `close_range` gave W12b.
It keeps a file of the tier open, and so its mount busy, while the reader lives. A pid namespace with a live keeper ended at once with its first process, and the next agent could evict the model. Its effect on `systemctl stop` was only read.
