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
| A node that had the whole version took in 488 kB for a part. | 1 | Unknown |
| `evict` is refused with nothing in the way. | 2 | D4c, which a later run traced |
| A rollout is not staged after etcd was emptied. | 1 | F12a |
| A cached digest loads under an unknown name. | 1 | B13a |
| `gc` exits with 69 beside a dead agent, and a load is cut short by a reboot. | 3 | The checker's own timing |

Three leads from 17dc3f97 were each seen once: a pinned copy that was whole on disk was absent after a power cut; a memory tier held 13.7 MB of 12;
and in seed 1 of our checker's `storms`, a disk tier passed its cap by 12 kB.
