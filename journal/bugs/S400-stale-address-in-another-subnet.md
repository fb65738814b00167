# S400. A stale address in another subnet is advertised
Status: open

**Found by** a model. It is what [S305](S305-stale-name-is-advertised.md) left.

**How it shows.** A machine has moved to another subnet, and its name still resolves to its old address. The agent warns, and advertises that. Peers cannot call it, so it leads and relays nothing, and storage is read more often.

**Cause.** A machine behind a NAT has the very same name, addresses and routes, and there that address is right.

**Attempts.** Refusing to start was built and undone: see S305. To call our own address was weighed, and not built. Many a NAT does not turn a call back, so a failure proves nothing.
Only a peer's call can tell the two apart. A fix would register both addresses, and let peers try each. But an agent is known by its one address throughout the protocol.

**Test.** `crates/agent/src/interfaces.rs::a_stale_address_of_another_subnet_gives_way_to_ours` is expected to fail.
