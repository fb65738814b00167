# P503. While the registry is down, dead domains keep their share of `--max-storage-rate`
Status: open

**Found by** a separate test of the core, by a model. 0.4.0 has it too.

**How it shows.** etcd and eleven of twelve racks crashed. The last read at 0.3 MB/s under a cap of 4, and had 38 of 60 MB after 125 s, which breaks promise 4. With etcd up it took 14.5 s.

**Cause.** A planner leaves a share to each remembered domain that does not answer, since that may be reading by itself ([P7f](P7f-each-planner-takes-the-cap.md)).

**Why it stays.** A domain that is off and one that is cut off are equally silent. Promise 4 wants the first one's share taken, and promise 20 the second one's left. Only a domain whose every member refuses calls is known to be dead, and a coordinator knows only each domain's oldest. That was not tried.

**Test.** `dead_domains_keep_no_share_of_the_cap_while_etcd_is_down`, in `testing/sim/tests/sim/budget.rs`, is expected to fail.
