# V7. A queued pod took a failed volume's room
Status: fixed

**Found by.** A separate test of volumes, by a model.

**How it showed.** The server could not start again while the other pod lived.

**Cause.** Recovery ended the lease, and joined the back of the queue.

**Fix.** A volume keeps its lease until it has the next, unless its own load queues behind it. After a reboot, volumes that had room load first.

**Test.** `a_volume_keeps_its_room_from_a_queued_pod_through_a_failure_and_a_reboot`.

**Cost.** After a reboot, new volumes wait up to a minute.
