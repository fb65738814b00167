# H26b. For a moment, `pkill -f` found neither `run` nor its command
Status: fixed

**How it showed.** In 20 starts of 20, no process had the command's words for 5 to 30 ms. A signal by those words would have been lost.

**Cause.** [H26a](H26a-signal-to-run-and-command.md) wiped them before `run` started its helpers and the command.

**Fix.** It wipes them once the command has started.

**Test.** `crates/cli/tests/cluster/local/signals.rs::the_commands_words_find_run_until_they_can_find_the_command`, which fails without the fix. H26a's test now waits for the wiping.

**Cost.** In the instant of the command's start, a pattern finds both.

**Review.** Found and fixed in the review of H26a. A separate review saw no gap in 60 starts, and no `pkill` was lost in 60 more, sent 0 to 30 ms after the start. H26a's test is as strict once
the words are wiped, and fails if they never are. It no longer covers the instant that the cost names.
