# W14. `chown -R` leaked a whole copy at each start, past the cap
Status: fixed

**How it showed.** After five starts of a container that ran `chown -R` on its model, 47 MB lay in a tier capped at 20.

**Found by** the first reviews, of fe1f93d.

**Cause.** Folders that the agent could not put right were moved aside, and charged to nobody.

**Fix.** They are charged at once, and by the next agent. An agent that is root removes the files. Any other evicts to make room, or else
fails the load and names the folders that root must delete. It cannot remove them itself: the kernel forbids that.

**Test.** `crates/cli/tests/cluster/local/ownership.rs::files_that_root_gives_away_count_against_the_cap_until_root_deletes_them`,
`crates/cli/tests/cluster/local/ownership.rs::an_agent_that_is_root_removes_what_was_given_away`, which fail without the fix.

**Cost.** Loads that once passed the cap now fail. Once such a version is dropped, loads that need its space queue for "evicted files that
are still open or cannot be removed", and the log names the folder.

**Review.** Random `chown` of files under an agent that is not root gave right bytes. Listed W14a. With other loads beside each `chown -R`, the tier stayed under its cap,
and they queued until root deleted the folders. A load on credit was not forced.
