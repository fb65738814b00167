# W8a. A file that was cut short through the agent's descriptor was handed over with zeros
Status: fixed

**How it showed.** Root called `truncate` on `/proc/AGENT/fd/N` of a file that was filling, which `lsof` shows as large and deleted. The load
succeeded, and every reader got zeros where the earlier chunks had been.

**Cause.** That call opens nothing, and raises only the event that the agent's own writes raise, which is not watched. The agent's next
write grew the file again.

**Fix.** The agent looks at the file's size before each write, when a mapped page is missing, and when it closes the file. If that is wrong it
changes the file's times, which fires the watch. The file is then hashed, and what was lost is fetched again. [W8b](W8b-root-inside-the-agent.md) has since replaced the look before each write.

**Test.** `crates/cache/src/tests/mishaps.rs::a_file_that_is_cut_short_through_the_agents_descriptor_without_being_opened_is_fetched_again`,
which fails without the fix.

**Cost.** One `fstat` for each file, and for each chunk of 512 KiB or less.

**Review.** Cut the file through `/proc` of a real agent again and again while it filled, to three lengths and with both kinds of
chunk. Each reader got the right bytes.
