# Fuzzing the decoders, and what lies behind them

`scripts/fuzz [SECONDS [TARGET...]]` runs libFuzzer on the targets in `testing/hostile`, with overflow checks on.
The test suite runs the same targets on their seeds, on past findings and on 500 blind mutations each.

libFuzzer's own allocation limit needs a sanitizer, and so a nightly compiler. Instead, the targets' allocator aborts
beyond 64 MiB, an agent's whole budget. A fuzzer cannot guess a checksum, so the targets supply it. Seeds come from the
real encoders, and a test fails if a target refuses its own seeds.

| target | input | beyond no panic, hang or large allocation | runs in the last 10 minutes |
| --- | --- | --- | --: |
| `manifest` | a manifest | paths stay inside; chunks tile their files | 17,136,302 |
| `frames` | chain, relay and status messages | they survive a second trip | 804,345 |
| `socket` | requests and replies | likewise, on one line | 15,555,120 |
| `catalog` | version records, references, tags | paths stay inside | 18,419,899 |
| `peers` | the remembered view | it survives a second trip | 18,457,350 |
| `handshake` | bytes to a live listener and dialer | nobody is admitted | 3,512,570 |
| `relay` | bytes from a member to a live relay | it still answers | 1,109,636 |
| `tiers` | records, marks and disk data at a restart | the load ends with the right bytes | 254,940 |
| `fleet` | messages forged into a six-node load | no node spins or fetches a chunk that does not exist | 44,238 |

That round, at 5e182c1, found nothing. Nor did 60 s of every target at b292663, but its seeds came from one calm load, and
had no ping, gauge, speed, census or failure. They now have every sort of message (295c1bb). With those, another 60 s of each target
found nothing, and nor did 400 s of `frames`, `relay` and `fleet` (1,236,878, 536,142 and 63,269 runs).

`Probe` came later. Its seed was found by decoding, like the others', but `fleet` put seeds only on open connections, where a probe means
nothing, and no lender there was ever late. Every sort is now also seeded as a first message, and a tenth target, `late-lenders`, forges
into a load whose lenders never deliver and are being probed. `frames` lacked three kinds of `Hello`, a lender's replies and any status, and
`relay` lacked `Ask`. Tests now take the variants' names from serde, and fail if a message, order, failure, hello or lender's reply has no seed.
With those, 240 s of each target found nothing: 681,905 runs of `frames`, 504,901 of `relay`, 32,763 of `fleet` and 45,758 of `late-lenders`.

`questions` puts a member's questions to a whole agent, and plays the members to whom it passes a status question on, with answers that are deflated or not.
What the agent returns must be readable. 240 s and 168,971 runs found nothing.

**Loops that a number feeds.** Three were planted. An endless one was found in 94 s. Two that counted up to a number in a message, one in a planner and one in the
relay, were not found in 180 s: mutation seldom makes a number huge, and 11 s of work is no hang. Now `fleet`, `late-lenders` and `relay` begin by making each number of
each seed huge, and any input that takes a second of CPU is a finding. That finds both within a minute. The test suite does not run these.

## Findings

The decoders themselves gave nothing. All three findings were in code that believed what had been decoded.

1. **An endless census** (92ca189), after about 9,000 runs of `fleet`. When the fleet planner cast out its own domain,
   it asked who held the lost chunks, counted that domain's answer as lost again, and asked again, without ever
   returning to the agent's loop. The forgery only made the domain unreachable, which a partition does too.
2. **Grants of chunks that do not exist** (5e182c1). A permit for two million chunks of a 15-chunk version was handed
   out a few at a time to a reader that dropped them, taking over 10 s of CPU in one go; it now takes 8 ms. 127,000 runs
   missed it. It appeared once a dictionary of large varints was added, since changing one byte rarely makes a number large.
3. **A lender allocated the length that its peer named** (97e55f1), up to 256 MiB for a four-byte file in a
   directory store. The fuzzer missed this, because the length and its frame's length must change together. It was found
   by reading, and confirmed by a seed that the quick test keeps.

## What this does not show

- Inputs were at most 16 KiB. A member may send frames of 16 MiB, which decode to several times that: bounded, but
  possibly above the 64 MiB tested here. Strangers are limited to the handshake.
- `fleet` runs about 70 inputs a second, and its coverage was still growing. Members are trusted not to lie: a forged
  plan can delay a load until its backstop, though never alter a byte. A node that talks to itself without end [is a finding](bugs/S6-one-message-freezes-agent.md).
- Floods are left to `crates/relay/src/tests/floods.rs`. They are bounded for each connection, and a member may open many.
- A lender's replies are only decoded, not sent to a live borrower.
- TLS, HTTP and gRPC parsing belong to libraries, and were not fuzzed. There was no address sanitizer.
- Saved findings are in today's encoding. After a message changes, they may no longer reach the code that they broke.
