# S7b. A flood from hundreds of addresses displaces a member whose first packet is late
Status: open

**How it showed.** 512 silent connections from as many addresses close one that was opened before them and has not yet spoken.
A member whose first packet is on time gets in: beside 10,000 connections a second from 2,000 addresses, a small load took under 1 s.
**Cause.** Until that packet, nothing tells a member from a stranger. When each address has one connection, the oldest goes.
**Next.** `TCP_DEFER_ACCEPT` would leave silent connections with the kernel. It was not tried.
**Test.** `crates/wire/tests/wire/flood.rs::a_flood_from_many_addresses_does_not_displace_a_slow_member`, expected to fail.
**Cost.** None. The member calls again.
