# T8a. A frozen agent was passed over if another had its name
Status: fixed

**How it showed.** Of two agents with one name, one was frozen for longer than its lease. `evict` exited with 0, and it kept the version.
**Cause.** The other was taken for its successor at a new address.
**Fix.** An agent that has made way says so in its mark, and has no successor by name. Nor is it another's successor.
**Test.** `crates/cli/tests/cluster/registry/lost_members/namesakes.rs::either_of_two_agents_with_one_name_fails_a_command_while_it_is_frozen`, which
fails without the fix.
**Cost.** If one that has made way crashes and comes back at another address, fleet commands fail for 10 minutes.

**Review.** Starting the namesake after the freeze, instead of before, gave T8b.
