# W2m. `import chainload` failed if `CHAINLOAD_ARRIVING` was empty
Status: fixed

**How it showed.** A `JSONDecodeError`, in a process whose launcher had emptied the variable instead of removing it.

**Cause.** Since [W2i](W2i-older-workers-miss-late-files.md), the import reads it.

**Fix.** An empty variable lists nothing.

**Test.** `python/tests/test_processes.py::test_a_variable_that_was_emptied_lists_nothing`, which fails without the fix.

**Cost.** None.

**Review.** Its test failed with the fix reverted. Run: `open(early=True)` with this variable, `CHAINLOAD_OPENED_EARLY` or `CHAINLOAD_AGENT_UID` empty, and `run --early` with this one empty. All held,
but a failure came late: [W2r](W2r-emptied-variable-puts-off-a-failure.md). Only read: Rust's client returns an error that names the variable.
