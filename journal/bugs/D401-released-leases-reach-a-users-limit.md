# D401. An ordinary user's servers with `--release-when-ready` failed beyond `ulimit -Hn` versions
Status: fixed

**Found by** a reading of the fix of [D305](D305-shelved-leases-reach-a-users-limit.md), by a model.

**How it showed.** Under a hard limit of 200, nine servers with 32 versions each did not all start.

**Cause.** All such leases lay unread in a socket, so that `run` could take them back, and the kernel limits those for each user.

**Fix.** They need no taking back. A released lease becomes weak by an unlock, which holds for every copy of its descriptor. So the command inherits them, as it does without the flag.

**Test.** `test_a_users_servers_may_have_more_leases_between_them_than_each_has_descriptors`, whose hard limit is now 200 in place of 1,024.

**Cost.** None.
