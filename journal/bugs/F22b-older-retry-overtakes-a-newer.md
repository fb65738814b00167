# F22b. After storage has denied two rollouts, a node may stage the older instead of the newer
Status: fixed

**Found by** a separate test of the last fixes, by a model. The last change for [F22a](F22a-passing-fault-ends-a-rollout.md), "Let a rollout's retry fetch its manifest", bred it. No release retries at all.

**How it shows.** A node had room for one of two rollouts, and storage denied both manifests for 10 s. At the retry the newer manifest took 2 s. The node staged the older rollout, and the newer failed with "an older rollout may need the room".
The newer was staged if its manifest came at once, and by a build from before that change.

**Cause.** A retry is judged again once its manifest has come (`Rollouts::load`). By then the older rollout's retry has begun, and counts as one to spare, though it began later.

**Fix.** When an older rollout is due again, a newer one whose size is unknown is tried first, and gets up to 15 s to learn it.

**Test.** `test_of_two_retries_the_newer_is_staged_though_its_manifest_comes_later` in `python/tests/test_rollout_troubles.py`.

**Cost.** The older retry may come 15 s late.
