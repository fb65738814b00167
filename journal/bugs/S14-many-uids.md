# S14. A user with many sub-uids escaped every limit on the socket
Status: fixed

**How it showed.** A flood of made-up digests under 65,536 uids took the agent to 1.8 GB, and another user's load from 0.04 s to 8.7 s.

**Found by** the first reviews, of fe1f93d.

**Cause.** Each uid had a fresh allowance, and nothing bounded their sum.

**Fix.** Each range in `/etc/subuid` counts as one user, for connections too. An agent in a container cannot see that file, so all users but
root and the agent's own also share limits: four users' searches, three quarters of the thread, and extra versions for a quarter of the
descriptors. They take turns, one search at a time.

**Test.** `crates/agent/src/socket/fairness.rs::many_uids_get_only_a_few_users_searches_and_leave_roots_alone`, which fails without the
shared limits, and `a_range_of_sub_uids_is_one_user`.

**Cost.** Under a flood from uids that the agent cannot group, an ordinary user's load of a version whose manifest the node lacks waits for
a turn: up to 13 s for each version. `/etc/subuid` is read only at the start.

**Review.** Reading found [S14a](S14a-resting-user-holds-up-searches.md). The first reproduction says fixed. The older test of pacing failed with less than half a core. Its clock now stands still, its limit is 10 in a row instead of 40, and it fails without pacing. A second review found that test stricter, and saw it fail without pacing.
