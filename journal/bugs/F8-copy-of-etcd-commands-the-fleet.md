# F8. A restored copy of etcd commands the real fleet
Status: fixed

**Found by** a separate test of the fleet's tools, by a model.

**How it showed.** An agent of a drill unpinned and evicted on the fleet that the snapshot came from.

**Cause.** The copy had the same cluster id, and so the same fleet id.

**Fix.** A command names its caller. A target that is in touch with etcd refuses one that its etcd does not list. One that has lost etcd cannot check, and still obeys, as promised.

**Test.** `an_agent_of_a_copy_of_etcd_does_not_command_the_fleet`.

**Cost.** One read of etcd by each target that does not have the caller in its view.
