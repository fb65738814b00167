# H3. With `--etcd-user`, a large fleet kept etcd down for ever after one restart
Status: fixed

**How it showed.** With 400 agents to a core of etcd, none was connected after four minutes.
**Found by** the first reviews, of fe1f93d.
**Cause.** Every connection and every request logged in. Agents gave up on late logins and made new ones, while etcd went on hashing for the
old.
**Fix.** `etcd/login.rs`: an agent keeps its token while a cheap read shows that it works. It logs in only to a member that answers, one
login at a time, and waits up to 10 minutes while that member shows life. After a failed login it rests, for 2 s at first and 4 minutes at
most.
**Test.** `crates/cli/tests/cluster/registry/logins.rs::one_login_serves_every_connection_however_slow_it_is`,
`crates/cli/tests/cluster/registry/logins.rs::a_wrong_password_is_tried_ever_more_rarely`, which fail without the fix.
The first reproduction now recovers with 400 agents to a core too. For 2,400, see H3a.
**Cost.** One more round trip for each connection. Once a wrong password has been put right in etcd, an agent may take 4 minutes to notice.
A member that freezes in the middle of a login is left after 50 s.

**Review.** 2,400 agents with logins crashed etcd, which is H3a. Agents log in again by themselves after a restore from a backup.
