# S1b. A call can be passed on between two places that have the same addresses
Status: fixed

In 0.3.0 [agents encrypt by default](../encrypting-by-default.md), which closes what is called left below. `--encrypt false` declares that the network has no such attacker.

**How it showed.** An agent with the fleet's secret advertised 127.0.0.1. A user of two machines got an agent on the other to call that address,
caught the call, and made it again from the same port on the first. It was admitted.
**Cause.** A connection stays plain if both ends see the same pair of addresses, and two machines can each have that pair.
**Fix.** A call to loopback, or to the caller's own address, stays plain only within one network namespace of one boot: the dialer hashes those into its
end of the route. `--trust-proxy` no longer vouches for calls from elsewhere to the address behind the proxy.
**What is left.** Two separate networks with one secret, where the attacker has a machine in each, at the very address that an agent has in the other.
It then does what a router between them would do: each agent sees the same addresses and bytes as in an honest call, so no handshake can tell. Only
protecting every later byte can. That is built, for proxies and as mutual TLS, and [adds 0.6 to 0.9 CPU-s a GB to each hop](../tls-cost.md), so it is not the default.
Nothing cheaper closes it. A name for each network in the proof is a secret for each network, which operators can have now. etcd's cluster id follows from its addresses, so twins may share it, and an agent
must talk while etcd is down. Protecting only what the caller sends would keep `sendfile`, and stop the attacker's own commands, but it could still read each chunk that it passed on.
**Test.** `crates/wire/tests/wire/twins.rs`, with two network namespaces, and `route::tests::a_call_is_not_taken_for_its_twin_on_another_machine` fail without the fix.
`twins::a_call_is_not_taken_over_by_its_twin_in_another_network` makes the call on real sockets: it is admitted with `--encrypt false`, and not by default.
**Cost.** No new format. Calls within a machine are encrypted if one end is an earlier build, or has no `/proc`.
**Review.** Real agents loaded from each other in plain TCP over IPv4, IPv6, both loopbacks and one shared address, and from a container on the host's network. With `/proc/sys` hidden they
encrypted only on loopback. With no `/proc` at all no agent starts, as before. What is left was shown on real agents: it reads a model, and mutual TLS stops it.
