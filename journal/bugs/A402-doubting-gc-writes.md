# A402. A `gc` that reached no agent wrote to the store
Status: fixed

**Found by** a model, by running an earlier test of 0.4.0 again.

**How it showed.** `gc` exited with 69, and had written `.chainload/sweeps/.clock`. Nothing was lost.

**Cause.** It read the store's clock, by a write, before it asked the fleet.

**Fix.** It asks first, and looks again if the store's clock then differs from this machine's.

**Test.** `a_run_whose_fleet_does_not_answer_writes_nothing`.

**Cost.** One more survey where the clocks differ.
