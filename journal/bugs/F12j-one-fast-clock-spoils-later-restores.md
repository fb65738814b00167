# F12j. After one fast clock, a restore of etcd undoes a rollout or a cancellation
Status: fixed

**Found by** a separate test of the operator's tools, by a model.

**How it showed.** An agent whose clock was a day fast started one rollout. With all clocks right again, etcd was restored, and a rollout was replaced or cancelled.
An agent that had seen a lost repeat of it then returned, and put it back.

**Cause.** Each entry of the log was dated after all before it. After one date in the future those were only counts, so the side of the restore that had made more starts won.

**Fix.** An entry keeps its starter's own date beside its place, and rivals that never met are compared by that (`etcd/wishes/log.rs`).

The property test had stopped saying which of two rivals wins. Once it did, it found a second case within 1,300 histories: a repair of over 100 rollouts is cut short, and another agent dates what is back as new.
Writing the place into the rollout itself passed 100,000 histories, but kept the counts. Now each batch of a repair brings its part of the log, and a rollout outside the log is dated by its end and its lifetime.

**Test.** `one_fast_clock_spoils_no_later_start_or_cancellation_that_follows_a_loss`, and the property test beside it.

**Cost.** While a wrong date lies ahead, the log takes up to 14 kB, and not 7.
