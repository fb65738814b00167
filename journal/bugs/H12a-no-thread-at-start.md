# H12a. An agent that could start no thread at all panicked as it started
Status: fixed

**How it showed.** At a limit on processes that was already reached, it ended with "OS can't spawn worker thread", which in a release is an abort.

**Cause.** H12's first thread is started by Tokio, which panics if it cannot.

**Fix.** The agent tries a thread itself first, and exits with 1 and says to raise the limit. Another process that takes the last place in between can still cause the panic.

**Test.** `crates/cli/tests/cluster/local/threads.rs::an_agent_that_can_start_no_thread_at_all_says_so`, which fails without the fix.

**Cost.** None.

**Review.** With three tiers and limits of 1 to 14 processes, a real agent never panicked. Up to 6 it exited with 1, and from 7 it served a load.

**What it left.** No run has met that instant, which is [a lead](README.md#what-is-left-to-do). A thread that starts and then gets no stack for signals is [D16b](D16b-failed-allocation-ends-the-agent.md).
