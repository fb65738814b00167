# H11a. A `--registry-dir` that hung stopped the whole agent
Status: fixed

**How it showed.** With a file in it that could not be opened in any time, the agent answered nothing.
**Cause.** It was polled on the agent's thread.
**Fix.** One thread of its own reads it. After 5 s the agent logs that, keeps its last view, and fleet commands are in doubt.
**Test.** `crates/cli/tests/cluster/registry/one_node.rs::a_registry_directory_that_hangs_holds_up_no_load`, which fails without the fix.
**Cost.** One more thread. While it hangs, a load that needs peers or storage starts 2 s late.

**Review.** Loads and listings held with a directory that hung. `prefetch` did not, which gave H11b.
