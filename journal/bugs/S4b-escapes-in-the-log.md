# S4b. A writer to etcd could put escape sequences in an agent's log
Status: fixed

**How it showed.** A rollout's id held the sequence that clears a screen, and a real agent logged it as it was.
**Cause.** [S4a](S4a-escapes-from-etcd.md) left out the log, whose library escapes a line's message but not its fields.
**Fix.** The log goes through the same filter as the commands' output.
**Test.** `crates/cli/tests/cluster/registry/listings.rs::a_rollout_in_etcd_cannot_command_a_terminal_that_shows_the_log`, which fails without the fix.
**Cost.** None. A newline can still add a line to the text log, but not to the JSON one.
**Review.** The test fails without the fix. A title's sequence, a bell, a carriage return, a backspace, a delete and two 8-bit controls were also escaped by a real agent. By reading, marks that reverse the direction of text pass.

**What it left.** A line that a writer to etcd adds to the text log hides no other, so promise 160 holds.
