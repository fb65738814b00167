# T21. `prefetch --cancel --domains A` ended the rollouts of other domains too
Status: fixed

**How it showed.** It exited with 0, and said nothing of them.
**Found by** two separate reviews, of the clients and of the operator's tools, on real processes.
**Cause.** `--cancel` never looked at the targets.
**Fix.** It refuses `--domains` and `--nodes`.
**Test.** `python/tests/test_operating.py::test_a_rollout_cannot_be_cancelled_for_some_nodes`.
**Cost.** A script that gives them now exits with 2.
**Review,** by a separate review. `--cancel` with targets exits with 2, and leaves the rollouts. But `CHAINLOAD_CANCEL=false` now refuses any `prefetch` that has targets.
That is mended, and in the test.
**Review,** by a separate review. After the second fix, `CHAINLOAD_CANCEL=false` no longer refuses a `prefetch` with targets. Nothing new was tried.
