# W16. A reader that is already running sees what root writes to its files
Status: fixed

**Closed in 0.3.0.** A copy that is shared, or has a lasting reader, is immutable, and otherwise the reader is ended with 65 ([the design](../spoilt-readers.md)). The tests are in `crates/cli/tests/cluster/local/spoilt.rs`. What root can still do for a moment is a stated limit. The rest of this file is of 0.2.0.

**How it showed.** Root writes to a file of a leased version, perhaps through a mapping that it made earlier. Every reader that has the file
sees that at once.

**Cause.** Readers share one copy in memory, as they must for a model to fit, and the kernel lets root write any file.

**Why it stays.** We tried the two ways in which Linux keeps root from writing a file in memory. A sealed `memfd` refused the write, but
cannot be linked into a tmpfs (EXDEV), so it has no path that outlives the agent, and a tmpfs file cannot be sealed (EPERM). The immutable
flag refused it too, but the agent's user may not set it, and root cleared it and wrote. A read-only mount or a Landlock rule binds only the
processes under it, and not root elsewhere on the node. Nor can the agent step in, since a write through a mapping raises no event. What is
left is done: the log names the readers to restart, a file that is found rotten stops opening until it is mended, and later readers wait for that. Mounting the
tiers read-only for readers stops their own accidents.

**Test.** `crates/cache/src/tests/rot.rs::a_running_reader_does_not_see_roots_write`, which is expected to fail.

**Review.** The argument holds for root with all its capabilities. An agent with `CAP_LINUX_IMMUTABLE` could stop the root of a default container, as a read-only mount
does; ours has none. A real reader saw root's write even in a private mapping. The log named its pid, a later reader got the right bytes, and then so did the first. A
read-only mount stopped the write.
Root also changed a process's private buffer through `/proc/PID/mem`, so not even a copy for each reader would keep it out.
