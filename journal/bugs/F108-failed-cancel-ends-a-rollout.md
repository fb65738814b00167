# F108. A `--cancel` that fails ends a rollout
Status: fixed

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** For a version that was also declared, it exited with 2 and ended its rollouts.

**Cause.** It wrote before it judged.

**Fix.** It judges first, within the same edit.

**Test.** `neither_a_cancel_nor_an_apply_that_is_refused_ends_anything`.

**Cost.** A cancellation that finds nothing in a restored registry must be repeated once agents have put the rollout back.
