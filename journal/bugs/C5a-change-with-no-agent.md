# C5a. With no agent, a change that keeps the time passes
Status: fixed

**Found by** a separate test of one node, by a model.

**How it showed.** With the agent dead or frozen, a reader of files that are not immutable exits with 0 after `cp -p` over one.

**Cause.** Only times are left to go by.

**Fix.** If no agent answers its last look, the reader hashes the files in its folder, by the manifest in the tier. Python has the binary do that, and goes by times if it has none. Hashing only files with a new change time was considered, but a write through a mapping need not set one.

**Test.** `it_does_with_no_agent_too` and `test_with_no_agent_the_bytes_decide_and_not_the_times`.

**Cost.** While the agent is away, a reader's end takes a hash of its version, on all cores. The agent needs about 0.35 s of one core for each GB; this was not measured.
