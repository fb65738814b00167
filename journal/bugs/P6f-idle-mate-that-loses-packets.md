# P6f. An idle node that loses packets holds up a healthy mate's load
Status: fixed

**How it showed.** In a rack of three, a load of 16 MB takes about 1 s. Beside an idle mate that lost 10 to 30% of its packets it took over 10 s in 9 of 26 runs, and once 76 s.
If that mate's large packets were all dropped, as with a wrong MTU, it took up to 17 s, and over 10 s in 4 of 5. A wrong MTU on one loader held five others for 10 to 17 s.
**Found by.** A separate review of the core, on real processes.
**Cause.** By reading: the mate is asked to lend. A lossy link has no queue and passes short messages, so `plan/roster/collapse.rs` finds no fall and the probe no silence.
`relay/src/origin/lending.rs` waits out four stalls for as long as the lender takes calls.
**Fix.** We tried having a lender send an eighth of a chunk within 400 ms, before it is asked to read ([lenders-sample.patch](../lenders-sample.patch)). That passes the test of a wrong MTU, but does not cure random loss, so it is not in the product.
Of ten loads on real links with 10 to 30% lost, two took 13 and 50 s with it, and without it the worst two took 8 and 10. A lender that fails is soon tried again, and some try passes. Next, remember the failure: `p6f` in [this patch](../small-rules.patch) does, and has not been run.
Once a chunk has been read, the borrower cannot tell this from losses on its own busy link, where giving the read up would read the chunk twice with nothing failed, against promise 5.
**Test.** `crates/cli/tests/cluster/node_faults.rs::an_idle_mate_that_loses_large_packets_is_not_waited_for` is expected to fail. No test has random loss.
It tries 36 loads, and any slow one counts. It tried eight, until all of those were once quick beside the other stages of the suite. On an idle machine 16 of 17 loads took 16 s.
Starved of CPU, about one in four did, and the rest took 5 s. We guessed that TLS was the cause, but 40 runs in the clear gave the same.
A separate review, by reading, found it at least as strict: the first eight loads, the fault and the 13 s limit are the same, and 28 more loads must meet that limit.
At a load of 140 it then needed over three minutes to meet a slow load, so four racks now make those 36 loads side by side.
**Cost.** None.

## Fixed

A borrower takes a read back once that has taken 5 s and twenty times its own, whatever the cause (`Head::recall_overdue`). Promise 5 now counts that as a failure.
All 144 loads of the test kept their 13 s, at a machine load of 80. With eight racks side by side and a load of 130, one took 14.5 s. Random loss, and a loader with a wrong MTU, have not been run again.

Since [R8c](R8c-slower-lender-looks-overdue.md), that rule needs to know the lender's usual time. So a borrower also gives a read up if no byte of its chunk has come in 6 s while the lender answers calls at once. The test still passes.
