# A5. `gc` retired and freed what a node that it could not hear was using
Status: fixed

**Found by** a separate test of the known issues, by a model, and a separate check of recorded requests, by a model.

**How it showed.** One restarting agent got its leased version retired. After ten minutes away, it was freed with exit code 0.

**Cause.** Doubt stopped only the freeing, and a node that was long away raised none.

**Fix.** In doubt `gc` only keeps and restores. A node counts until it is forgotten.

**Test.** `in_doubt_of_the_fleet_nothing_is_retired_or_freed` and `an_agent_fails_commands_however_long_it_is_away_until_it_is_forgotten_or_back_at_any_address`.

**Cost.** A dead node stops `gc` until `chainload forget`, or `--at-least`.
