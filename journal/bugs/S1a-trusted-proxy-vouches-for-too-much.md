# S1a. With `--trust-proxy`, a writer to etcd could still pass a handshake on, without touching the advertised address
Status: fixed

**How it showed.** The victim was behind NAT, at 172.17.0.2. The attacker had that address too, on another machine, as containers
do. It wrote it to etcd, passed the call on to the victim's public address, and read a model.
**Cause.** The flag also vouched for calls to the address that the listener has behind the proxy.
**Fix.** Such a call stays plain only if both ends see the same connection.
**Test.** `crates/wire/tests/wire/middleman.rs::a_trusted_proxy_does_not_vouch_for_the_address_behind_it`, which fails without the fix.
**Cost.** None.
**Review.** Tried on real agents, behind real NAT. The fix was not enough: an attacker who also had the caller's address, as the next container does, still read a model.
S1b's fix closes that.
After that, real agents behind real NAT loaded from each other, with and without the flag.
