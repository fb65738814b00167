# F413. A late mount of the state disk undoes `unpin --fleet`
Status: fixed

**Found by** a separate test by a model. The one state bred it.

**How it showed.** A node obeyed `unpin --fleet` before its state disk was mounted. It was then pinned again, until some other command changed the record.

**Cause.** The true state had yet to obey that order, but nothing made the agent look at the record when the state came.

**Fix.** A state that turns up is news, as a change of the record is. A list that has an `unpin` to hand over now looks for the mount every second, as one with pins does.

**Test.** `a_fleets_unpin_from_before_a_late_mount_stands`.
