# S19d. Behind 65,537 older keys in its domain, an agent registered without end
Status: fixed

**How it showed.** It logged "our entry is gone" twice a second, and kept two thirds of a core of etcd busy. It takes a writer to etcd.

**Found by.** A separate review of [S19](S19-two-keys-freeze-the-fleet.md), whose fix brought it, on real processes.

**Cause.** etcd cuts a listing after the oldest entries, so the agent's own was not in it.

**Fix.** After a listing that etcd has cut, the agent reads its own two keys, at the same revision.

**Test.** `crates/cli/tests/cluster/registry/floods.rs::an_agent_finds_its_own_entry_behind_more_than_a_listing_takes`, which fails without the fix.

**Cost.** Two more reads, only then.

**Review,** by a separate review. Behind 66,000 older keys an agent registered once and staged a rollout. With a namesake and a killed and restarted agent there was no loop of registrations, loads were served, and `status` and `prefetch` worked at once when the keys were deleted.
