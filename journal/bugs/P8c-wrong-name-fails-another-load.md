# P8c. A wrong name on one node failed a right load on another
Status: fixed

**How it showed.** A denied node asked for `name@DIGEST`, and another node for `typo@DIGEST`, or by a name whose folder was gone. The first exited with 65 after 2 s.
**Found by.** A separate review of the fleet, on real processes.
**Cause.** Storage is searched by name, but lenders stood down for the digest. They all failed on the wrong name's errands.
**Fix.** A lender tries every name that it has heard before it stands down, and stands again when it hears a new one (`crates/relay/src/origin/names.rs`).
Domains take turns at a lender for the manifest, and all members of one who seek it ask. Once every lender has stood down, each node that blames its storage tells its name to
four of them every half second, until loads are given up ([P8h](P8h-right-name-goes-unheard.md)). The messages are as they were.
**Test.** `crates/cli/tests/cluster/storage_views.rs::a_mistyped_name_on_one_node_does_not_fail_another_that_must_borrow` and
`a_name_whose_files_are_gone_does_not_fail_another_node_that_must_borrow`, which fail without the fix.
**Cost.** A lender may read a manifest once for each member of a domain, where it was once. By reading, the right name can still go unheard if the wrong one came first,
and none of the lenders that are told it can help.
**Review,** by a separate review. On real processes, a denied node loaded in all eight trials beside a mistyped name or one whose files were gone. Hopeless loads under several names still ended, though twenty names of one missing digest took 31 s where they took 10.
**A second cause.** A node that was itself loading the version under another name did not lend under the right one. With two real agents, one waiting on 503s for its name, the other exited with 66 after 10 s.
Each load now asks under its own name, in [the canvass](../canvass.md). `python/tests/sources/test_other_names.py::test_a_node_that_waits_for_another_name_still_lends` shows it. A junior of another domain is not asked: see [P9d](P9d-helper-out-of-the-planners-reach.md).
