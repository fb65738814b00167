# W1e. An early reader's copy that lost a file between two agents was never mended, if the accelerator had a whole one
Status: fixed

**How it showed.** A server had started early in RAM, and another reader had the version promoted. A file of the first copy was deleted while no agent ran.
The next agent logged "an early load is whole", and the server never got the file back.

**Cause.** At start, mending left every early reader's version to the resumed load. That load is content with any whole copy, as in [W1b](W1b-leased-copy-with-a-whole-twin.md).

**Fix.** It is left to that load only if no copy in memory is whole.

**Test.** `crates/cli/tests/cluster/local/rot.rs::so_is_one_whose_reader_started_early_if_it_loses_a_file_between_two_agents`, which fails without the fix.

**Cost.** None.

**Review.** On a real agent, such a copy with no twin was never mended if the resumed load failed once: [W1f](W1f-failed-mend-is-not-repeated.md).
Another person then ran 24 rounds on a real agent, with an early reader in RAM and another in the accelerator. Files of either or both were deleted, cut or overwritten, mostly between agents. Both copies were whole again within 3 s each time. In a small tier the eleventh round was refused, as [W14a](W14a-deleted-but-open.md) says.
