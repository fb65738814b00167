# T8. Two agents with one name counted as one
Status: fixed

**How it showed.** The second hid the first, which was alive, and `evict --fleet` exited with 0.
**Found by** the first reviews, of fe1f93d.
**Cause.** They shared one key in etcd.
**Fix.** The agent that is displaced logs an error, and registers again under a key of its own. Both are listed, commanded and peers of each
other, and `doctor` warns. A restart at another address still inherits its seniority.
**Test.** `crates/cli/tests/cluster/registry/lost_members/namesakes.rs::two_agents_with_one_name_are_both_listed_and_commanded`, which fails without
the fix.
**Cost.** A member's key may have a tab and a suffix after the name.

**Review.** Freezing one of two namesakes gave T8a.
