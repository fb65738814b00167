# Encrypting by default

With the documented set-up, a secret and no certificates, models crossed the network in the clear. An outside check read one off the wire
with a packet socket. [S1b](bugs/S1b-same-addresses-on-two-machines.md) had the same root: once a plain handshake is over, nothing protects the bytes after it.
We already had TLS with a throwaway key, for calls through a proxy. It now carries every call.

## A cheap handshake

A bypass has well under a second, and a planner is dialled by hundreds at once, so we did not want to pay what the rare proxied call had paid.

| handshake | round trips before the first request | why |
| --- | --: | --- |
| plain, as in 0.2.0 | 1 | |
| as for a proxy in 0.2.0 | 3 | greetings, then TLS, then a proof of the session each way |
| TLS's first flight behind the greeting | 2 | the dialer must still hear the listener's proof of the session, and rustls gives a server the session's binding only at the end |
| **the same, and the listener vouches for its key instead** | **1** | chosen; a test holds it to that, and to under a kilobyte |

TLS with a pre-shared key would be the textbook answer, but rustls has none. The key exchange is X25519 alone, since the post-quantum hybrid
adds 2.3 kB to a call. So traffic that is recorded today would not withstand a quantum computer.

## A pair that disagrees

| option | why not |
| --- | --- |
| Refuse each other | Changing the flag would split the fleet until every agent had restarted. |
| The listener decides | One agent's flag would expose what others send it. |
| **Encrypt unless both say `--encrypt false`** | Chosen. The proofs cover both greetings, so nobody in between can change the outcome. |

For the same reason `--trust-proxy` does not imply `--encrypt false`. It said that a proxy was honest, and not that nobody watched the network.
`--insecure` agents encrypt too, which stops only someone who merely listens; one rule was simpler than an exception.

## What TLS would have made worse

- **Memory.** Each connection had a read buffer of 64 KiB, and a planner has thousands. It now exists only while it holds bytes.
- **Wake-ups.** The socket's low-water mark was off under TLS. It is now set a record short of what is due.
- **Poor links.** TLS hands out only whole records of 16 KiB, so a stream at under 5 kB/s would have looked stalled. Bytes now count as they come off the socket.

These three were found by reading, and their gains were not measured. [The cost for each byte](tls-cost.md) is as it was.

## Refusing protocol 8

0.2.0 takes 9 for a neighbour that will speak 8. Refused, it would have told its operator to check the secret. So a greeting says 900 for 9,
and 0.2.0 names the version. Two real agents of each kind shared one etcd, in both orders of seniority: each logged the two versions, and all 16 loads ended within 3 s.

## On 64 nodes

An outside check loaded 240 MB on four racks at once, where the floor is 19.2 s. The slowest node took 20.8 s, against 0.2.0's 20.1 s, and links carried 1.019 copies, against 1.010.
That is one run each, on a very busy machine, with the new [errands](errands.md) as well. Only the bytes mean much.

## A separate review

Reading the handshake found no flaw. The key's proof covers both nonces, and TLS has that key sign the session, so the dialer needs no second proof. A command line with `--trust-proxy` alone still starts, and warns.
No test flipped a bit in a single record, so one now does, in both directions. Each flip ends the call, but for one in a record's outer type, which rustls ignores.
An outside check on far, slow and deeply queued links found no promise broken, with this build or 0.2.0. That is one seed.
