# S7h. With mutual TLS and no secret, a stranger's flood kept far members out
Status: partly fixed

**How it showed.** Two agents were 100 ms apart each way, and a stranger opened 2,500 silent connections a second from 2,000 addresses. Loads that only the flooded agent could supply failed, and `status` exited with 1. With a secret too, all succeeded.
**Found by** a separate review that reviewed the network code, on real processes.
**Cause.** With no secret, the first packet proves nothing. So a member counted as a stranger for two round trips, and 512 new connections in that time displaced it.
**Fix.** An agent remembers the addresses from which it has admitted members. Their connections do not compete with those from other addresses. In the same flood, all three loads and all three `status` then succeeded; none did on the earlier build.
**What is left.** A member that has not called since the agent started can still be kept out, if the flood began first. Nothing in its first packet sets it apart. Keying that packet with the CA's certificate
would stop only those who lack it, and change the handshake. A secret closes the gap.
**Test.** In `crates/wire/tests/wire/flood.rs`, `under_tls_alone_a_member_that_has_called_before_outlasts_a_flood_from_many_addresses` fails without the fix. `under_tls_alone_so_does_a_members_first_call` is expected to fail.
**Cost.** With no secret, a set of up to 65,536 addresses, and as many unfinished handshakes as with one.
**Review,** by a separate review. On real processes under TLS alone, 100 ms apart and beside 2,500 silent connections a second, a member that had called before finished three of three loads; on the earlier build it finished none. A member that started after the flood began failed all three, as is listed. With a secret too, all succeeded.
