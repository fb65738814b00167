# F200. A declared tag is not followed back to an earlier move
Status: open

**Found by** a reading of what [F128](F128-replaying-bred-four-bugs.md) had left, by a model.

**How it shows.** The store is restored from before a declared tag's last move. `resolve` gives the earlier version, but the fleet keeps the later one staged and pinned. `status` says so.

**Cause.** `Sighting::is_news` (`crates/agent/src/wanted/tags.rs`) takes no lower move, since a restore and a stale replica give the same answer.

**Tried.** Following any answer of a store that had agreed with the fleet. One stale answer then took the tag back on every node (F128).

**Why no rule can have both.** A replica that is stale for some time gives just the answers that a restored store gives in that time, to every node that reads it. So a rule that follows a restore after any wait also takes production back behind a replica that is stale for as long. That is worse, since the fleet now keeps a move that was confirmed. Only the operator knows which it is, and `apply` says so.

Until the restored tag has had as many moves as it lost, new moves are not followed either. Their dates could tell them from a stale replica's, if movers' clocks agree. That has not been tried.

**Test.** `test_a_declared_tag_is_followed_to_where_a_restore_has_put_it`.
