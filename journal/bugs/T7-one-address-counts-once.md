# T7. Agents that registered one address counted as one
Status: fixed

**How it showed.** Three machines without `--listen` each registered 127.0.0.1:7400. `evict --fleet` reached one, and exited with 0.
**Found by** the first reviews, of fe1f93d.
**Cause.** Members were told apart by their addresses alone.
**Fix.** A member is its name, domain and address. Two at one address are both counted, and are a doubt that names them, so commands and
`doctor` fail. A loopback address is not refused at start: agents on one machine may well use an etcd elsewhere.
**Test.** `crates/cli/tests/cluster/registry/lost_members/namesakes.rs::two_agents_at_one_address_are_both_counted_and_reported`, which fails without
the fix.
**Cost.** If an agent crashes, and comes back at its address under another name, commands fail for the 10 s of its old lease.

**Review.** The first reproduction holds; otherwise only read.
A second review tried `status`, `ls`, `pin` and `prefetch` with two agents at one address. Each named both, and none exited with 0.
