# S7h. With mutual TLS and no secret, a stranger's flood kept far members out
Status: fixed

The last section has the fix. The rest is from before it.

**How it showed.** Two agents were 100 ms apart each way, and a stranger opened 2,500 silent connections a second from 2,000 addresses. Loads that only the flooded agent could supply failed, and `status` exited with 1. With a secret too, all succeeded.
**Found by** a separate review that reviewed the network code, on real processes.
**Cause.** With no secret, the first packet proves nothing. So a member counted as a stranger for two round trips, and 512 new connections in that time displaced it.
**Fix.** An agent remembers the addresses from which it has admitted members. Their connections do not compete with those from other addresses. In the same flood, all three loads and all three `status` then succeeded; none did on the earlier build.
**What is left.** A member that has not called since the agent started can still be kept out, if the flood began first. Nothing in its first packet sets it apart. Keying that packet with the CA's certificate
would stop only those who lack it, and change the handshake. A secret closes the gap.
**Test.** In `crates/wire/tests/wire/flood.rs`, `under_tls_alone_a_member_that_has_called_before_outlasts_a_flood_from_many_addresses` fails without the fix. `under_tls_alone_so_does_a_members_first_call` is expected to fail.
**Cost.** With no secret, a set of up to 65,536 addresses, and as many unfinished handshakes as with one.
**Review,** by a separate review. On real processes under TLS alone, 100 ms apart and beside 2,500 silent connections a second, a member that had called before finished three of three loads; on the earlier build it finished none. A member that started after the flood began failed all three, as is listed. With a secret too, all succeeded.

**Second fix.** The first packet can prove something after all. The dialer adds a *pass*: its certificates, and its signature of the greeting and the route (`crates/wire/src/pass.rs`).
A good one makes it a caller, as the secret does, with the same defence against replays. That replaces the list of addresses.
The pass travels as TLS's protocol names, which earlier builds ignore. With ECDSA and with RSA keys, real agents of this build and of 55530738 called each other and loaded from each other.
The expected failure now passes. The flood on real processes was not run again.
Only with no secret, a call costs one more signature and two more checks, and shows the dialer's certificate to the network. A dialer of an earlier build, or with over 32 KiB of certificates, counts as a stranger.

**Third change.** TLS 1.3 had kept that certificate from whoever only reads the network, and the manual says that such a one cannot read what agents send each other.
So the pass is now masked with keyed BLAKE3 of the greeting, under the public key of the dialer's authority. The listener tries each authority that it trusts.
`a_pass_shows_nothing_of_the_certificate_or_of_another_pass` holds that. One who has that public key can still read the certificate.
That admits nobody, and with no secret every agent has always shown its own to any caller.
