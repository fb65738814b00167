# F150. A full Kubernetes API or directory passes for a whole fleet
Status: fixed

**Found by** two separate tests of 0.4.0.

**How it showed.** A new node could not register, because the API server's etcd was full, a quota was used up, or the directory's file system was full. `ls --fleet` and `evict --fleet` exited with 0 past it, and `gc` deleted the version that it served.

**Cause.** Only etcd's driver raised an alarm with its roster.

**Fix.** Each roster now tries what a new agent would do. In Kubernetes that is a dry run of both its objects, which meets roles, quotas and webhooks, and a real write of our own heartbeat, since no dry run reaches the server's storage. In a directory it is a file of 16 KiB.

**Test.** `kubernetes::an_api_that_would_refuse_a_new_agent_raises_an_alarm`, on a real API server, and `directory::a_directory_that_is_full_raises_an_alarm`.

**Cost.** Three more requests for each roster, beside its lists. A quota that is exactly used up puts the fleet in doubt, even if every node has registered.
