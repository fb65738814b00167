# L8j. After a spoilt replacement, the earlier rollout went on only for nodes that found it spoilt themselves
Status: fixed

[The redesign of rollouts](../rollouts.md) has since deleted the mechanism below, and the tests that were only of that.

**How it showed.** `prefetch` exited with 65, and `status` listed the earlier rollout again. A node that joined never staged that, if the spoilt version had been withdrawn, was too large for it, or had to wait for a server's room.
**Found by.** A separate review of the operator's tools, on real processes.
**Cause.** A target asked only its own staging, and `status` only the nodes that answered. The lasting record, [a replacement with no ending](L8h-cancelled-while-the-target-is-away.md), was heeded only by `--cancel`.
**Fix.** Both heed it. `status` lists the earlier rollout unless some node has staged the replacement. A target tries the replacement first, since it may have been mended, and takes the earlier one up
if that has failed for any cause, or while it is queued. To stage both at once would be simpler, but where only one fits, either could evict the other.
**Test.** In `crates/cli/tests/cluster/registry/replacements.rs`, `the_earlier_rollout_goes_on_for_a_node_that_cannot_find_the_next_spoilt` and `and_for_one_whose_server_leaves_no_room_for_the_next`, which fail without the fix.
`a_latecomer_with_room_for_one_version_keeps_the_next_if_that_has_been_mended` and `and_the_earlier_one_if_it_has_not` are for the order. With both staged at once, only the second failed, in one run of four.
**Cost.** A target reads its rollouts once a second while it tries such a replacement.
**Review,** by a separate review. A separate review ran the first reproduction, and had nodes join after the spoilt version's files were deleted, after it was withdrawn and its finder rebooted, with too small a disk, and in another domain; each took the earlier rollout up. Two ways remained: a queued spoilt version that gets its room evicts the earlier one, which is not staged again, and a node for which storage answers 503 for the spoilt version's files alone had not begun the earlier one after 150 s. With `--registry-dir`, 8 of 230 repeats of a mended version lost their new ending, so the replaced rollout was listed again and outlived `--cancel`; that race is older than this fix, and etcd showed it in none of 130.
The two ways are fixed as [L8k](L8k-spoilt-version-keeps-the-earlier-out.md), and the race as [L8l](L8l-repeat-loses-its-ending.md).
