# W6a. A load failed if the agent could not have a thread for each core to hash with
Status: fixed

**How it showed.** Near a limit on processes, a load of a version that had to be hashed failed. Since W6 that is every version after a restart.

**Cause.** Each thread had a fixed share of the chunks, so one that could not start was an error.

**Fix.** The threads that can be had take the chunks in turn, as they do for copying.

**Test.** `crates/cli/tests/cluster/local/threads.rs::hashing_makes_do_with_the_threads_that_it_can_get`, which fails without the fix.

**Cost.** None.

**Review.** An agent with 4 to 16 processes to its name hashed and served what it had adopted. With none to spare it panicked at its start: [H12a](H12a-no-thread-at-start.md).
