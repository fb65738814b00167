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

## From 0.2.0 to 0.3.0

`scripts/test-upgrade RELEASE` could only ask whether two builds read storage once between them, which these two do not. It now also takes real nodes from a release to this build and back.
With 0.2.0's binary, all 14 cases held at their first run: readers of either build under agents of either, loads in progress, pins, disk copies, tags, rollouts in both kinds of registry, and mixed fleets.
One failed later, by its own fault: it evicted while the restarted agent was still taking the rollout up, which is rightly refused. It now waits for that, and for `status` to be whole.

We then held the new build against 0.2.0's manual. No flag, variable, default, exit code or documented metric has gone or changed. Of the JSON, only a rollout's `replaces` has.
0.2.0's own Python tests were run against the new binary, with each package. About 250 of 290 passed each time. Those of its patches to Python, of its wheel and of kills under `--early` were left out or did not finish: they expect ENOENT, and now wait.
Most failures reached into private modules, counted requests, or expected a bug that is now fixed. The next section traces them all. Three things had no upgrade step, and now have:

- No signal handler runs in a thread that waits in the gate, so an alarm no longer ends such a wait.
- 0.2.0's package takes a file that `access` finds for one that has arrived. A gate shows them all, so its `wait` ends at once. Without a gate, its `names` waits for weights.
- `versions` exits with 1 for a damaged tag.

## Every failure of 0.2.0's tests

A separate review ran all 396 of 0.2.0's Python tests against the new binary and package. Their clean-up had to learn to unmount gates and clear the immutable flag.
290 passed, 7 failed as they expect to, and 99 failed. Six of the 290 first ran into the review's own limits of 12 or 20 s, and passed within 60; their own is 120.
Another, of a gated repository, failed twice and then passed. The failure that was recorded is an `OverflowError` in the hub's own client.

| tests | why they fail | kind |
| --: | --- | --- |
| 17 | They expect ENOENT from a late file. The 16 of kills pass once they open only released files, and allow the new path. | listed |
| 29 | They test the folder that `run` put on `PYTHONPATH`, in private mounts that see no gate, so `run` waits. The 7 on workers and changes of user pass with propagation. | listed, and internals |
| 4 | A pool's worker is killed with its parent, where it got `WeightsLost`. | listed |
| 1 | It publishes a shard that is cut short. | listed |
| 8 | They expect a bug that is now fixed. | listed |
| 19 | They hook the socket calls of the old patches. The 16 ways of reading pass without the hook. | internals |
| 5 | They use `_patience`, `_exec`, a stand-in's mark, our `encodings`, or the old links. | internals |
| 3 | They count requests. `publish` reads 4 KiB more of some files, and a tag's last write is another. | internals |
| 7 | They test 0.2.0's own chart and wheel. The wheel's passes on today's source. | internals |
| 4 | They expect a warning that earlier workers cost the early start, which they no longer do. | wording |
| 1 | Outside `--early` the plug-in now has work, and warns where there is no vLLM. | wording |
| 1 | It makes a hard link to a file in the gate. | **unlisted**; now has its step |

## An image of 0.2.0 on a new agent

The first check of old clients tried only loads that succeed. The review tried 27 cases with the real old `run` and package, and an engine that swallows errors.

| under an early start | at first | now |
| --- | --- | --- |
| The load succeeds | right bytes | right bytes, once all are there |
| It fails, with no gate in sight | 65, or an exception | the same |
| It fails behind a gate | **a hang**, in 5 of 5 | 65, or an exception |
| Both of the gate's processes are killed | **no files, and exit 0**, in 2 of 2 | right bytes, since it enters no gate |

Both clients took a version whose files all show for whole, and stopped watching it.

| option | verdict |
| --- | --- |
| Give old clients a path that leads past the gate | It would differ from node to node, and native code would take late files for absent again. |
| Start early only if the request has `knows_gate` | Written first. But every client that was written from 0.2.0's page on the socket would lose its early start. |
| **The same, but only for requests that look like those of 0.2.0's clients** | Chosen. It is a guess from the fields that they always send. A client that is mistaken for one only starts later. |

Two things remain, and have their steps. An old client that sees no gate gets a path that does not exist for a spread version, and no error until it opens that.
Under the new `run --early`, the old package's waits still end too soon, but that `run` watches the load.

## The chart's room

The two tests of a full node are as strict as the one that refused every raised request. They still refuse both kinds of raise and keep the agent's pod, now at a thousandth of a core too much, and they watch a real server.
The review read them, and did not run them. They lacked an upgrade that just fits, and pods with sidecars, init containers or overhead, so `test_chart_room.py` gives the template those.
The sums held but for one. The raise was measured from the DaemonSet, which is too little on a node that the last upgrade has not reached. It is now measured from each node's agent.
