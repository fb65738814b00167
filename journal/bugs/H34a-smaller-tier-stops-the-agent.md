# H34a. With the chart, a smaller RAM tier kept the agent from starting
Status: fixed

**How it showed.** The tier held 60 MiB, and its size went from 70 to 50. The init script failed each time. So it did when `noswap` was added. Kubernetes was not run.
**Found by** a separate review of the operator's tools, on real processes.
**Cause.** The kernel refuses such a remount, and only the agent can free the space.
**Fix.** A refused remount is a warning, and the size alone is tried then. The agent keeps to its own cap.
**Test.** `python/tests/test_chart.py::test_a_tier_that_holds_more_than_its_new_size_does_not_keep_the_agent_from_starting`.
**Cost.** None.
**Review,** by a separate review. With the script on a real tmpfs and a real agent, a tier that was too full started, served four versions within its new cap, and took its new size at the next restart; a refused `noswap` still let it grow. Kubernetes was not run.
