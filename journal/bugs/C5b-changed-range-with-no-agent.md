# C5b. With no agent, a reader of ranges succeeds on changed bytes
Status: open

**Found by.** A reading of the fix of [C5a](C5a-change-with-no-agent.md), by a model.

**How it showed.** The agent is away, root writes to a file of which a reader has only ranges, and the reader's last look passes.

**Cause.** The reader hashes only the files in its folder. Those of its ranges are not there.

**Fix.** C5a's hash does not extend to them. A hash covers a whole chunk, while Python maps only its ranges' pages, and neither client keeps the descriptor that the agent gave it, since there may be thousands. Failing every such reader that ends with no agent would break the promise that readers outlive one. Keeping whole chunks mapped was not tried.

**Test.** `a_changed_range_fails_its_reader_with_no_agent`, which is expected to fail.

**Cost.** None.
