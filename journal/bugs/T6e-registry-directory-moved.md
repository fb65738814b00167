# T6e. Agents never registered again after `--registry-dir` was moved aside and restored
Status: fixed

**How it showed.** Each agent was alone for good, with `registry_connected` at 1. One that was restarted knew of no other, and its `evict --fleet` exited with 0.
**Found by.** A separate review of the operator's tools, on real processes.
**Cause.** An agent only asked whether its entry's file still had a name, wherever that was.
**Fix.** It reads its entry by its path, as the others do, and registers again unless that shows it alive. That also covers an entry that a backup was copied over.
**Test.** `crates/registry/tests/registry/both.rs::agents_register_again_in_a_directory_that_is_replaced_or_written_over`, which fails without the fix.
**Cost.** One or two more small reads in each poll.
**Review,** by a separate review. A separate review ran the first reproduction, and on four agents moved the directory away and back, copied a backup over it, restored it from hard links, moved its subfolders and truncated its entries. Each time every agent listed all four after 1.5 s, and staged a new rollout.
