# S1. With no secret, a writer to etcd or a local user could pass a handshake on, and read or evict any model
Status: fixed

**How it showed.** The attacker got an agent to dial it, copied the three messages to and from a real agent, dropped the dialer,
and kept the connection.
**Found by** the first reviews, of fe1f93d.
**Cause.** The proofs named neither end, and nothing after them was authenticated.
**Fix.** The dialer's proof covers both addresses of its TCP connection. A call to an address that is not the listener's is
refused. If both ends see the same addresses, and that is the advertised one, no program is in between and the connection stays
plain. Otherwise they run TLS 1.3 (rustls) with a throwaway key, and prove the secret over its channel binding (RFC 9266).
Checking only the dialled address would not do: a squatter can catch a call, give the port back, and pass the call on to the agent
that returns. An agent whose port was taken no longer advertises it.
**Test.** `crates/wire/tests/wire/middleman.rs` has each attack, and a control in which it works. Four of them fail if the
addresses are not compared. `handshake::tests::a_proof_from_one_session_is_refused_in_another` has a proxy that ends the TLS
itself. The first reproduction speaks protocol 4; it says "fixed" once its greeting is that of 6.
**Cost.** Protocol 6. A direct hop has 36 more bytes in its first packet, the same round trips, and the same `sendfile`; its
handshake takes 60 to 100 µs of CPU for both ends. A load of 400 real agents in 20 domains made 10,017 handshakes, none of them encrypted: at most 1 of
their 36 CPU-s for 8 MB, or 2.5 ms a node. Through a proxy or NAT a handshake takes 0.65 ms and two more round trips, and a hop takes 1.0 CPU-s a GB against 0.3 to
0.7 (loopback, three runs). `--trust-proxy` gives that defence up; the lab and the checker's mangler set it, since their proxies
stand for links. Two networks with the same addresses and one secret cannot be told apart (S1b).
**Review.** Attacked afresh on real agents: [the record](../security-review.md). It held by default, and S1a and S1b were found.
Of 63 cluster tests run without `--trust-proxy`, 62 pass; the other expects a failed checksum, and TLS meets the damage first. The
changed tests of `wire` were read, and are as strict: those that tap a handshake now use a trusted proxy, which is the weakest
case.
