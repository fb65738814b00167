# Changing versions and secrets without a split

**The problem.** Agents refused any other protocol version and any other secret. During an upgrade or a change of secret,
each half of the fleet read its own copy from storage, and SIGHUP killed the agent.

## Versions

| option | verdict |
| --- | --- |
| A self-describing encoding for every message | Tolerates new fields, but not new meanings, and makes the most frequent messages larger. |
| A range of versions in each greeting | More general, but each version in the range is code to keep and a pair to test. |
| **Neighbours speak the older one's version** | Chosen. The greeting does not change, and a build carries at most one old dialect. |

Status answers did become JSON, because they change most often and are sent least. Sixteen loading nodes come to 18 kB,
and under 1.5 kB once compressed, as they are sent.

No earlier release can take part, so `scripts/test-upgrade` makes the next one: a copy of the tree at version 5, which puts
an extra frame before each call. Eight agents in two racks are then upgraded one by one during a 48 MB load. On a busy machine:

| the new build | copies in storage's log |
| --- | --- |
| speaks 4 to its old neighbours | 1.008, 1.016, 1.038; later, with coded chunks and a busier machine, 1.026, 1.036, 1.081 |
| forgets to, as a control | 1.501, and the test fails |

What was over 1 had two causes, which the times and readers in storage's log told apart:

- **The agent left with chunks that it was reading, or that only it held.** Now it begins no read after SIGTERM, lets those in
  flight land, and serves on until peers stop taking them (`relay/src/session/departure.rs`). That added up to 1.3 s to a restart in mid-load,
  and adds nothing to an idle one. Nine runs then gave 1.000 three times, and 1.005 to 1.029 otherwise.
- **A domain's planner left.** Until its successor reports, the fleet planner takes the chunks that only that domain holds for lost,
  and grants them to another. In the four runs that we traced, every repeat was of this kind: made by the other rack, while the first reader lived.

To notice changes of encoding, golden bytes would have covered only the values that somebody thought to write, and a new
variant would have slipped by. `serde-reflection` needs every nested enum exported and listed. The test instead takes a snapshot
of the definitions of all serialized types, so a new one is guarded unless it is struck off by name.

## Secrets

The usual scheme has three steps: accept the new secret, use it, drop the old one. Here a knock is two 128-bit proofs, one
for each of the dialer's secrets, in the 32 bytes that one proof had. Any secret in common is enough, which takes two steps
and no extra round trip. Trying the second secret after a refusal would also have taken two, but each first try would have
been reported as a misconfigured peer.

One secret on each line of the file was the first design. But 32 random bytes hold a line break one time in eight, and such
a file would have become two short secrets. Hence the word `also`.

The tests change the secret, and then the certificate authority, one rack at a time during a load, and start new loads
while the racks differ. Storage's log shows every byte read exactly once.

Two things would have made SIGHUP useless where it is needed. systemd's `LoadCredential=` gives a service a copy made at its
start, so the unit now reads the file itself. Kubernetes updates a mounted secret but signals nobody, hence `--reload-every`.
