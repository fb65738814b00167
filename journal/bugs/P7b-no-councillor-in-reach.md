# P7b. Domains that reach neither etcd nor any councillor read a copy each
Status: open

**How it showed.** In the simulator, four racks that are cut off together read several copies where one would do. Promise 5 holds, but many such racks are a stampede.

**Cause.** Beyond twenty domains, most agents know only [the council](../control-plane.md#the-council), and so cannot find each other without it.
Agents that have never seen etcd, or have lost their state while it is down, know nobody, and each reads storage.

**Fix.** None. To know every seat cost each agent 16 times the traffic from etcd at 600 domains. `--max-storage-rate` bounds what each node takes.

**Test.** `testing/sim/tests/sim/thrift.rs::domains_that_are_cut_off_from_etcd_and_the_whole_council_read_one_copy_between_them`, which is expected to fail.

**Cost.** None.
