# V15. A forbidden event holds up other pods' events for 30 s
Status: fixed

**Cause.** Events are posted in turn, and each was tried four times, whatever the answer.

**Fix.** A refusal that would be repeated is final (`csi/src/cluster/api.rs`).

**Test.** `an_event_that_is_forbidden_does_not_hold_up_another_pods`.
