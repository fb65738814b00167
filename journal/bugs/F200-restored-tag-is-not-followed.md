# F200. A declared tag is not followed back to an earlier move
Status: open

**Found by** a reading of what [F128](F128-replaying-bred-four-bugs.md) had left, by a model.

**How it shows.** The store is restored from before a declared tag's last move. `resolve` gives the earlier version, but the fleet keeps the later one staged and pinned. `status` says so.

**Cause.** `Sighting::is_news` (`crates/agent/src/wanted/tags.rs`) takes no lower move, since a restore and a stale replica give the same answer.

**Tried.** Following any answer of a store that had agreed with the fleet. One stale answer then took the tag back on every node (F128).

**Test.** `test_a_declared_tag_is_followed_to_where_a_restore_has_put_it`.
