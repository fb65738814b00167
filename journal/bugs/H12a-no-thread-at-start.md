# H12a. An agent that could start no thread at all panicked as it started
Status: fixed

**How it showed.** At a limit on processes that was already reached, it ended with "OS can't spawn worker thread", which in a release is an abort.

**Cause.** H12's first thread is started by Tokio, which panics if it cannot.

**Fix.** The agent tries a thread itself first, and exits with 1 and says to raise the limit. Another process that takes the last place in between can still cause the panic.

**Test.** `crates/cli/tests/cluster/local/threads.rs::an_agent_that_can_start_no_thread_at_all_says_so`, which fails without the fix.

**Cost.** None.
