# S305. An address that the machine no longer had was advertised
Status: fixed

**How it showed.** The hosts had new addresses, and `/etc/hosts` the old ones. Four nodes read four copies, and nothing was logged.
**Found by.** A model, on real processes.
**Cause.** With `--listen 0.0.0.0`, whatever the node's name resolved to was advertised, since it might be a NAT's.
**Fix.** Only an address of one of the machine's interfaces is. If the name has none, the agent refuses to start, and names `--advertise`. To guess another interface would fail in the same silence behind a NAT.
**Test.** `crates/agent/src/interfaces.rs::an_address_that_the_machine_is_known_not_to_have_is_never_advertised`.
**Cost.** An agent behind a NAT now needs `--advertise`.
