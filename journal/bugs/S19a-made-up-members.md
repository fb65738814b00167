# S19a. Made-up members in etcd froze an agent at its next cold load
Status: fixed

**How it showed.** With 50,000 in its domain, one step of the planner took 120 s.

**Found by.** A separate review of the security table, on real processes.

**Cause.** Nothing bounded the view. For each call that ended, the roll call looked through all the absent, and for each call that it made, through all the members.
An election did the same for each candidate, when the made-up members were senior.

**Fix.** An agent follows 16,384 members, 16,384 seats and 20 councillors of each council ([S19](S19-two-keys-freeze-the-fleet.md)). The roll call finds a call by its line.
Under the same attack a cached load now takes up to 0.3 s, and the cold one took 10 s.

**Test.** `crates/cli/tests/cluster/registry/floods.rs::made_up_members_do_not_freeze_a_load`, which fails without the fix.

**Cost.** A domain of over 16,384 agents would not be one ring. Each version in play still calls every made-up member, so many cold loads at once slow the agent in proportion.

**Afterwards.** If the made-up members were senior to the agent, its election came to knock on them all. A debug build served the load after 24 to 35 s, and once left a probe unanswered for over 5 s.
An election now considers only the 1,024 oldest, and the same load took 17 s, with every probe answered in 0.5 s. For what happens if all of those are gone, and for the delay that silent seniors still cause, see [S19g](S19g-mates-behind-dead-seniors.md).
The test is `crates/chain/src/talk/follower.rs::an_election_ends_without_knocking_on_thousands_who_are_gone`, which fails without the fix.

**Review,** by a separate review. Only read. The roll call's index and its rule of seniority answer as the searches did.

**Review,** by a separate review. On real processes, the second part is a regression behind 1,100 dead seniors: a load on any but the oldest live agent took 16 s where it took 0.5, and read a second copy although an older mate held the version. By reading, that mate refuses a younger one's summons. With 1,000 dead seniors, or loads on all agents at once, one copy was read.
