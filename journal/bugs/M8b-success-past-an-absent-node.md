# M8b. `pin`, `unpin` and `prefetch` succeed past an absent node
Status: fixed

**Found by** a separate reading of the manual against the promises, by a model.

**How it showed.** All three exited with 0 without a node that had been away for ten minutes, and `prefetch` without a stopped one too. The manual allowed that, and promises 32 and 36 do not.

**Cause.** Each command had its own rule for whom it may leave out.

**Fix.** They have `evict`'s: a node counts until it is forgotten, or `--at-least` excuses it. Three exceptions and a field of the report were deleted.

**Test.** `an_agent_fails_commands_however_long_it_is_away_until_it_is_forgotten_or_back_at_any_address`, and `a_target_that_is_stopped_or_long_away_counts_and_is_blamed_after_the_wait`. Their earlier forms asserted the opposite.

**Cost.** A fleet that removes nodes must `forget` them, or these commands fail, and `prefetch` only after a minute.
