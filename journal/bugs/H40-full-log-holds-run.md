# H40. With a full standard error, `run` neither started its command nor timed out
Status: fixed

**How it showed.** Standard error was a pipe whose reader stalled during the load.

**Found by** a separate review of the clients, on real processes.

**Cause.** The progress lines looked for room first, but the last line, warnings and errors did not.

**Fix.** Each line of `run`'s own waits a second for room, and is then dropped.

**Test.** `python/tests/test_run_delays.py::test_a_log_that_nobody_reads_holds_up_neither_the_command_nor_the_exit`, which fails without the fix.

**Cost.** A log that is stalled loses those lines. The exit code still tells the cause.

**Review,** by a separate review. With a full standard error, `run` started its command, and exited with 124 at its timeout.
