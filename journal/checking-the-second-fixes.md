# The promises, checked from outside during the fixes

| build | check | result |
| --- | --- | --- |
| 17dc3f97 | A separate test of the core, by a model, against all 191 promises | 118 held, 18 broke and 55 were not exercised. |
| a4ffbd30 | The first reproductions of all bugs, less 19 that need vLLM | 275 of 338 passed. |
| a4ffbd30 | An outside checker, seed 7301, at loads of up to 115: 53,118 calls and 2,916 faults | The breaches are below. |

Neither was run again after a4ffbd30, so the fixes of the gate's service, the chart, the relay and the reports are not covered. The causes below are guesses, and none was traced.

| breach | times | likely cause |
| --- | --: | --- |
| A load that fits fails for want of space, or a tier passes its cap. | 6 | D5 and D5a. At d54fbcec, 17 of its stretches with the same seed showed none in 38,000 calls. |
| A reader in a dead gate sees errors. | 40 | C8 and C9a. It broke at 17dc3f97 too. |
| `tag-history` lacks a move. | 149 | The checker counts a repeated `tag` as a move, and since B12 we do not. |
| `--no-wait` exits with 73, and not 75. | 3 or more | D7's refusal of a load that its own pin keeps out |
| A part waits for another's transfer. | 3 or more | N2 |
| A node that had the whole version took in 488 kB for a part. | 1 | The checker's own, as below |
| `evict` is refused with nothing in the way. | 2 | D4c, which a later run traced |
| A rollout is not staged after etcd was emptied. | 1 | F12a |
| A cached digest loads under an unknown name. | 1 | B13a |
| `gc` exits with 69 beside a dead agent, and a load is cut short by a reboot. | 3 | The checker's own timing |

Three leads from 17dc3f97 were each seen once: a pinned copy that was whole on disk was absent after a power cut; a memory tier held 13.7 MB of 12;
and in seed 1 of our checker's `storms`, a disk tier passed its cap by 12 kB.

## After d54fbcec

| build | check | result |
| --- | --- | --- |
| d54fbcec | A separate test of the core, by a model: seeds 770109 to 770113, 99,972 calls | 101 promises held, 21 broke and 69 were not exercised. |
| 9d2fa80c | The first reproductions, less 19 that need vLLM | 330 of 338 passed. |
| 9d2fa80c | The outside checker, seed 880901, at loads of up to 255: 52,689 calls and 2,712 faults | Eight promises broke. |

Of the eight reproductions, three show open bugs: N8, C9a and D4e. V9's passed once its hook followed `CHAINLOAD_GATE_SOCKET`, and two pass with the `--sources` that B10 asks for.
Two fail their own controls, and were not traced: V9a's, and that of a write through a mapping, whose writer is now ended.

| promise | times | what we know |
| --- | --: | --- |
| 4 | 1 | D5d |
| 41 | 1 | A load that its own pin keeps out exits with 73, as the manual says. |
| 71 | 2 | `ls` showed 2.2 MB in a tier for a part of 2.0. It added up two copies: D23. |
| 75 | 2 | A node with the whole version took in 472 kB. That is the checker's fault: in a repeat, all that the node read was for another case's load. A part timed out after 10 s, in a stretch that has D6a's trigger. That did not repeat. |
| 84 | 1 | The checker rebooted the node during the load. |
| 102 | 145 | A repeated `tag` is no move: see B12. |
| 106 | 6 | `gc` exits with 69 beside a dead agent, and frees nothing. |
| 122 | 10 | C8b |

At a load of 165, our own checker once had four loads that never ended, in `combinations` and `labels`. We deleted the record too soon, and 54 more runs passed.

Leads that nobody has followed:

- `storage_failing` stays at 1 for 15 minutes after storage has recovered.
- A short digest in a store that denies the agent exits with 2, and not 77.
- vLLM died under `--adapters` with Qwen3-MoE, n-gram speculation and seeded sampling. Plain vLLM was not compared.
- A file that is spoilt after `swap` ends the program, but not vLLM's workers.

## After 12ddd462

Those leads became D23, F20 and E10a, and the exit code was mended. vLLM dies on that model without the plug-in too.

| build | check | result |
| --- | --- | --- |
| 12ddd462 | A separate test of the core, by a model: seeds 880301 to 880308, 118,273 calls and 6,818 faults | 124 promises held, 23 broke and 44 were not exercised. |
| 12ddd462 and later | Another, of those 44 | 15 held, 5 broke and 24 were not exercised. |
| 12ddd462 | `scripts/test-engines` | All 146 checks of answers passed. One timed test passed, and we then deleted the binary under the other nine. |
| about 66bcc9e3 | `scripts/test-kubernetes` | 38 of 38 passed, with each kind of gate. |
| 7abe2b0b | The first reproductions, less 19 that need vLLM | 331 of 338 passed. |
| 7abe2b0b | The outside checker, seed 930201: 54,123 calls | Five promises broke. |

Of the seven reproductions, two show open bugs, N8 and C9a, and two lack the `--sources` that B10 asks for. Two are wrong: one rejects a right exit code of 65, and V9a's mock has no pods. Corrected copies pass.
In the last, a waiting `run` as process 1 ignored SIGTERM once, and not in four more runs. The script can take the previous round's output for this one's, and so signal too soon, but we did not show that it had.

The five promises are 41, 84, 102 and 106, as above, and 75, where two of the checker's cases share a node.

Four leads became A22, B24, M11 and S13c. A fifth is as the manual says: `gc` kept each of three commits from a hub, named its URL, and freed one once that was untagged.

## After d18d6889

Eight separate tests, each by a model, made 48 finds. About 20 had been bred by our fixes. The last test still made three.

| build | check | result |
| --- | --- | --- |
| d18d6889 | The outside checker: 47,677 calls | 112 promises held, 6 broke and 73 were not exercised. The six were 11, 102, 106 and 127, and 36 and 65 by T4f. |
| bd82f0ee | `scripts/test-engines`, at a load of about 150 | All 177 checks of answers passed, and 27 of 30 timed tests. One swap paused for 2.18 s, against 2. Two tests failed as they cleared up, and were mended. |
| d6c62f3f | Those three, and `test_gaps.py`, at a load of about 30 | All 63 passed. |
| just after a97952f7 | `scripts/test-upgrade`, from 55530738 and from 0.2.0 | Both passed. The script had taken the first for the second, and left out two tests. |
| a97952f7 | The first reproductions, less 19 that need vLLM | 333 of 338 passed. One shows C9a, and four stop as described above. |
| a97952f7 | The outside checker, seed 940301: 56,035 calls | 6, 41, 75, 84 and 102 broke. |
| a97952f7 | Seed 940302: 55,863 calls | 11, 75, 84, 102, 106, 109 and 127 broke. |
| a97952f7 | Seed 940303: 55,272 calls | 11, 41, 102, 106 and 127 broke. |

41, 75, 84, 102 and 106 are as above. The others were judged by their messages, and not traced:

| promise | what we know |
| --- | --- |
| 6 | A collapsed loader held a healthy node for 11.5 s, as in P6. |
| 11 | A slow reader of storage held its rack for 18 and 19 s, as in N9. |
| 109 | `gc` freed nothing and exited with 1, since agents might still have been registering. |
| 127 | A raw client of the socket succeeded within a second of root's write, as in C5c. |

### The last check

06dbc98c has the last fix. Everything ran at once, at a load of up to 317 on 32 cores, and each checker's rig was starved over 200 times. That was our mistake, and it excuses no breach.

| check | result |
| --- | --- |
| The outside checker, seed 940311 | 6, 41, 49, 68, 102, 103, 106 and 108 broke. |
| Seed 940312 | 6, 75 and 102 broke. |
| Seed 940313 | 6, 11, 41, 49, 102 and 106 broke. |
| The first reproductions | 331 of 338 passed: the five above, one whose job did not start, and the last row below. |
| Those of vLLM's group | 21 of 22 passed. One was not given its model. |
| The whole suite | Six cluster tests failed, most on a time limit or a second read. They were not traced. |

These are new, and **none has been traced, repeated or given a test**:

| promise | what was seen |
| --- | --- |
| 68, 108 | In `sweeps`, a version that `gc` kept had lost its `empty.txt`. A7b may explain it, but that was not shown. |
| 103 | A `gc` that reached no agent exited with 69, and listed two pinned versions as waiting. |
| 49 | A disk tier used 21.2 of 20 MB, and two accelerator tiers 7.7 and 6.3 of 5. |
| 2 | 5 s after its gate had died, a daemon was alive, and was told that a file of weights is absent. |

### What is left

Reviews by a model found three changed tests weaker in ways that [the list](changed-checks.md) does not say. One failed join now satisfies `the_lists_of_many_followers…`,
the agents of `test_lagging_mirrors.py` no longer start together, and no test meets a gate that is half dead.

Leads that nobody has followed:

- The checker's `keeps` had breaches beside hanging disks, and four runs of mixed fleets had some, mostly after rollbacks.
- `one_targets_bad_view_…` hung once, and not in 120 more runs.
- A removal that gets stuck after a load was admitted may stall that node's mates, as D5g's first fix did.
- `publish --pack --base` failed once in an outage of 10 s. The memory of `--upload --pack` was not measured.
- Thousands of records of uses in one state folder may pass the 5 s that a start allows for them.
- vLLM drops a stored bias of ColPali's or ColQwen3's projection if the settings give its size. That was only read.
- A serving node that had only read storage did not pace a rollout, and a one-way cut held loads for 22 s. Each was seen once.
- Our `revision` may reach the lookup of a chat template, for a `--tokenizer` at a hub.
