# S7d. A peer could fill the log, and grow an idle agent's meter without end
Status: fixed

**How it showed.** Errands for files that do not exist wrote 44 MB of log in 30 s. Reports of rot, made-up digests and summonses wrote 5 to 9 MB each.
And 70,000 chunk streams, each under a new name, left 7 MB behind.
**Cause.** Each such line is right for an honest peer, and nothing counted them. The meter forgot its takers only when a session read it.
**Fix.** Each place in the code may log 5,000 lines at once, and then 10 a second. Errors and debugging are not limited. A warning says at once, and then every 5 s,
how many lines of which kind were left out. The meter also forgets as it grows.
**Test.** `crates/cli/tests/cluster/greedy_peer/costly.rs::a_peer_cannot_fill_the_log_or_keep_other_lines_out_of_it` and `crates/chain`
`meter::tests::a_meter_that_nobody_reads_forgets_old_takers`, which fail without the fix.
**Cost.** Lines beyond that are lost, but for their number. The metrics still count.
**Review.** Lines were dropped without notice, errors too. Both are mended: the test above now adds up the notices, and `log_limit::tests::no_error_is_left_out` is new.
