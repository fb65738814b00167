# F310. Local pins cost the registry the square of the fleet
Status: open

**Found by** a separate test by a model, at the limits. The fix of the state directory bred it.

**How it shows.** With 8 pins on each of 8 agents etcd sent 6 MB, and with 32 agents 260 MB. One pin on each of 100 agents held up an `unpin --fleet` for 18 s.

**Cause.** A node keeps a copy of each local `pin` and `unpin` in the fleet's record, for the day that it loses its state. Each is a write of the whole record, which goes to every agent.

**Weighed.** The times of use are kept apart, but cannot be listed, so a node that has lost its cache too would not know what to ask for. To stop copying in large fleets would bring the lost pins back.
The fix is a key for each node that nobody watches, in each of the three registries. It is not built.

**Test.** `a_local_pin_is_sent_to_no_other_agent`, which is expected to fail.
