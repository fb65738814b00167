# S7b. A flood from hundreds of addresses failed the call of a member whose first packet was late
Status: fixed

**How it showed.** 512 silent connections from as many addresses closed one that was opened before them and had not yet spoken.
**Found by.** That was not recorded. [The security review](../security-review.md) lists it.
**Cause.** Until that packet, nothing tells a member from a stranger, so any listener with a cap must sometimes drop one. The member took that for a failed call.
**Fix.** A call that is cut off during its handshake is made again at once, up to twice, within its old time limit. With a secret, a member whose packet is on time was always admitted; for TLS alone, see S7h.
**What lost.** `TCP_DEFER_ACCEPT`, on a real agent with a backlog of 4,096. It kept the late member beside 2,000 silent connections, but not beside 5,000, since
SYN cookies bypass it. With cookies off, 5,000 shut the port: a member could not even connect in 5 s, which it can without the option.
**Test.** `crates/relay` `late_calls::a_flood_from_many_addresses_does_not_fail_a_call_whose_first_packet_is_late`, which fails without the fix. It replaces one
that wanted the first connection to be kept.
**Cost.** A proxy with no agent behind it is called three times. A call still fails if its first packet is late three times in a row, during such a flood.
**Review.** A load took 0.4 s beside half-open calls from 6,000 addresses. The new test asks for all that a caller can see, and its displacement is real; the old one's demand cannot be met under a cap.
