# W12a. A command that has closed its lock loses its lease if the agent moves to a container that cannot see it
Status: open

**How it showed.** An agent in the reader's container tied the lease, and was killed. The next, in another container, evicted the model
under the command. Files that it has open or mapped keep their bytes, but it can open no more. The Helm chart's agent sees the whole machine, and is not affected.

**Cause.** A tie from a container that the agent cannot see into is taken for dead.

**Fix.** None yet. The tier looks the same whether that container lives on or has ended with its agent, which is the usual case. To take the
tie for alive would keep a model for ever after such a restart, as in H23. What is left to try, for both, is a `lease-keeper` beside every
plain `run`, in place of ties. That costs a process for each reader, and gives a command that is process 1 a child that it did not start.

**Test.** `crates/cli/tests/cluster/local/leases.rs::a_lease_outlasts_the_agents_move_from_its_readers_container_to_another`, which is expected to fail.

**Cost.** None.
