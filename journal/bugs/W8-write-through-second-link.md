# W8. A write through a second link, while a file filled, was missed
Status: fixed

**How it showed.** Root linked a half-filled file elsewhere, wrote through that name and removed it. Readers got the changed bytes.

**Found by** the first reviews, of fe1f93d.

**Cause.** Only the folder was watched, which hears only of its own names.

**Fix.** Until a file is finished its inode is watched too. A new link fires that watch, and so does any close by a writer beyond the
agent's own, which covers the agent's descriptors in `/proc`. The kernel would merge such a close with the agent's if both came within the
same microseconds. That is closed by [W8b](W8b-root-inside-the-agent.md).

**Test.** `crates/cache/src/tests/tampering.rs::nothing_that_is_done_to_a_file_reaches_the_next_reader_or_leaves_the_tier`,
`crates/cache/src/tests/last_look.rs::a_write_through_the_agents_own_descriptor_while_a_file_fills_is_noticed`, which fail without the fix.

**Cost.** One inotify watch for each file that is being filled or hashed.

**Review.** Writes through links and through `/proc` at random moments were all caught, but `truncate` through `/proc` was not: W8a and W8b.
