# R302. A lone loader whose storage hung waited minutes, beside idle nodes that could read
Status: fixed

**Found by** a model. The manual listed it as a limit.

**How it showed.** On real agents, with a web server that answered no request of one node, a load of 200 MB took 74 to 112 s in four layouts of six.
In the simulator, a load of 50 chunks got one or two every 30 s until storage was mended.

**Cause.** A read fails only after 30 s of silence. Until then it counted as filling the node's link, so nothing was borrowed, and no idle node was recruited.
After each failure the node gave its own storage the next chunk, and waited again.

**Fix.** Reads that have brought no byte for 5 s no longer count against the link, and have lenders recruited. So does a manifest that is 10 s late.
Storage that was slow to fail is not tried again while a lender delivers (`member/head.rs`). The hung reads are still left to fail, so a load may wait for one timeout: 12 to 45 s in the simulator, where it took 30 to 411.
On real agents, 8 s where only files hang (25 and 75 before), and 38 s where the manifest does too (88 and 112).

**Test.** `lenders.rs::idle_nodes_soon_step_in_for_a_lone_loader_whose_storage_hangs`, in the simulator.

**Cost.** A store whose first bytes take over 5 s has idle nodes recruited.
