# P9d. A load that storage refuses fails if its planner cannot summon the idle nodes that could help
Status: open

**How it showed.** It exits with 65, though a healthy idle node holds the version or can read it, and the loader can reach that node. There are three ways:
- That node's senior does not answer, and stays listed: it has a wrong secret, is cut off from all but etcd, or died while etcd was down.
- That node has been cut from etcd for over 10 s.
- The loader's planner is cut from it.

In a rollout, such a failure marks the version spoilt: [L8r](L8r-one-bad-view-marks-a-rollout-spoilt.md).

**Found by.** A separate review of the core, on real processes.
**Cause.** An idle node calls nobody, and only planners summon it. A domain's planner summons the members that etcd lists now, and the fleet's planner only seats. A loader obeys `GiveUp` without asking anyone itself.
**Fix,** for a mate or a seat. The loader asks those itself, in [the canvass](../canvass.md), even if they have left the registry. Only the simulator has shown that.
**Still open.** A junior of another domain is known only to its own. If its senior is silent, the loader has no address to ask. Nor is such a junior asked while it loads under another name.
**Earlier.** Waiting for the absent ([P9c](P9c-given-up-before-all-have-answered.md)) was tried on all three, and only delays the first and the last. These were thought through, and not built:
keeping lapsed members in the roll call would cost every cold load 5 s after any machine's death, and having loaders ask around, or planners summon another domain's juniors, makes second planners, on whose absence promise 5 rests.
**Test.** Of the three `a_refused_load_is_fed_...` in `testing/sim/tests/sim/absent_helpers.rs`, that of the dead senior is expected to fail.
**Cost.** None.
**Review,** by a separate review. On real agents, a target that failed in this way marked a sound rollout spoilt: it staged the replaced version again, and that rollout outlived a cancel of the new one (3 of 3; with the helper in reach, 0 of 2). A healthy second target whose storage hung for a minute then gave the new version up after 30 s (2 of 2). The earlier build did the same.

**Tried, and not kept** ([patch](../small-rules.patch), `p9d`). The simulator told every loader of two members of each domain. With one junior behind the dead senior, failures fell from 27 of 50 orders to none. With two, of which only the last can read, they stayed at 18.
So only a list of every agent would do, and etcd [cannot carry](P7b-no-councillor-in-reach.md) even one of every seat.
