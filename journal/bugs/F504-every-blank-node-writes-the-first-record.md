# F504. Every blank node that loads races to write the first record
Status: fixed

**Found by** timing a cold start of 400 in turn with 0.4.0. In two runs of three etcd fell seconds behind, up to 72 agents lost their leases, and servers were 4 to 10 s later.

**Cause.** A load has the record read, to settle it against the fleet's orders. On a node that had no record, that read also looked for an earlier release's rollouts, and wrote the first record if there was none. So it passed the rest that keeps a crowd from writing.

**Fix.** That read is one request. With 96 blank agents, etcd took 605 reads and 306 transactions in the first 12 s, where it had taken 842 and 361. 0.4.0 makes about 210 of each.
The rest are each node's session and its use of the version, which `gc` needs.

**Test.** `a_load_on_a_blank_node_does_not_race_to_write_the_first_record`.
