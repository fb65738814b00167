# S13a. A peer took a gigabyte, and the agent's thread, by asking for manifests
Status: fixed

**How it showed.** It asked 200 times for the manifest of a version of 160,000 chunks, and read none. The agent took 690 MB, or 1.2 GB if it had to read storage.
Asking and hanging up held its thread for 3 s at a time.
**Cause.** The allowance was 64 manifests of any size, each was copied twice, and nobody paid for encoding them.
**Fix.** An address may have 64 MiB of manifests that are being sent, or were in the last second, and 8 that come from storage. A caller waits for that
no longer than it would itself. The same attacks now take 115 to 460 MB, and the agent answers within 0.4 s.
**Test.** `crates/cli/tests/cluster/greedy_peer/costly.rs::manifests_that_are_never_taken_take_little_memory`, which fails without the fix.
**Cost.** One agent sends one address at most a dozen manifests of a 640 GB version in a second.
**Review.** 48 agents at one address all had the manifest of 160,000 chunks in 3.4 and 3.5 s, against 3.0 and 4.5 s before the fix, on a busy machine.
