# Q211. The test of P26 passes by chance on a busy machine
Status: fixed

**Found by** CI on a busy machine.

**How it showed.** `test_waiting_servers_get_most_of_the_reads_beside_a_rollout[12]`, which is expected to fail, passed.

**Cause.** Twelve starved agents may not use the readers that they are given. At a load of 90 on 32 cores, the rollout read 67, 87, 109 and 170 chunks against the servers' 72. The 67 was with 0.4.0.

**Fix.** The test runs up to four rounds, each with the same workload and limit as before, and every round must be fair. [P26](P26-rollout-outranks-waiting-servers.md) stays open.

**Test.** That one. A pass by chance now takes four in a row.

**Cost.** Another round, when one is fair.
