# T8b. A frozen agent was passed over if another took its name meanwhile
Status: fixed

**How it showed.** An agent was frozen for longer than its lease, and then another started with its name. `evict --fleet` exited with 0.
**Cause.** The frozen one could not make way as in [T8a](T8a-frozen-namesake.md), so the newcomer was taken for its successor.
**Fix.** For its 10 minutes it counts, unless its address refuses the call, hangs up, or answers as another agent.
**Test.** `crates/cli/tests/cluster/registry/lost_members/namesakes.rs::a_frozen_agent_whose_name_is_then_taken_fails_a_command_until_it_is_forgotten`, which
fails without the fix.
**Cost.** If a machine dies and its name comes back at another address, fleet commands fail for the rest of the 10 minutes, as they do for any
dead machine.

**Review.** Found and fixed in review. A second review only read the fix, and found nothing.
A third started three of one name, each after the last had frozen. Listings and `evict` failed until all ran again, and then counted all three.
