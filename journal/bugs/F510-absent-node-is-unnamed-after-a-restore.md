# F510. A command does not name an absent node, after a restore that its agent did not see
Status: open

**Found by** an outside checker, twice in one stretch, with a shared directory.

**How it shows.** Two nodes stopped. The registry was restored from a backup that lacked their marks, and the asked agent rebooted meanwhile. `evict --fleet` then exited with 0, and named neither. The order is recorded, so they obey when they return.

**Cause.** An agent names the peers that have left its view only after it has itself seen the registry lose data, and it forgets both in a restart.

**Not tried.** A listing could ask the other agents whom they have lately seen leave, as `status` does for nodes that have stopped.

**Test.** `an_absent_node_is_named_though_the_registry_lost_its_mark_while_the_asked_agent_was_down`, which is expected to fail.
