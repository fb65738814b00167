# Testing 0.5.0

Each separate test was made by a model that had not written the code, with real processes, on a crowded machine. Each find has a control.

| tried | build | finds | losses or wrong answers | bred by an earlier fix | bred by the fixes under test |
| --- | --- | --: | --: | --: | --: |
| The core, with 16,301 loads checked | 2815433b | 7 | 0 | 0 | |
| Clients, and one node | 2815433b | 7 | 5 | 4 | |
| The operator's tools, with 8,500 steps checked against a model | 2815433b | 8 | 8 | 2 | |
| The fixes of the record and the store | 3938fd1e to d64a016e | 9 | 9 | | 5 |
| The fixes of readers | ed098cb1 to 849f003d | 9 | 9 | | 6 |
| The fixes of one node and the core | to 849f003d | 6 | 0 | | 2 |
| The mends of the record and the store | 5c7794bc | 2 | 2 | | 1 |
| The last mends | 5d530407 | 5 | 3 | | 4 |
| The mends of those | e51ac919 | 4 | 4 | | 2 |

No test saw a wrong byte from an agent. Of the 35 finds in the changes, 20 were bred or brought back by them. A tester has run every change of the product.
The earlier tests are in [these](testing-the-third-fixes.md) [three](testing-at-the-limits.md) [entries](testing-the-fixes-at-the-limits.md). The finds have not fallen: the last test still had four.

Three mechanisms bred nearly all of them, and are the ones to replace:

| mechanism | open bugs | what might replace it |
| --- | --- | --- |
| A folder of links for each command under `run hf://…` | E210, E402, E505, E507 to E509 | Nothing that has been tried. |
| Two lists of pins that were begun apart | F505, F506 | A state directory that the agent can tell from its unmounted mount point. |
| A plan of pins with its own sums | D510 | Asking admission. |

**Undone:** the fixes of [E500](bugs/E500-moved-branch-gives-a-mix.md), E507 and E508, which bred wrong answers and a loss, and that of P501.

**Changed tests.** A separate reading up to 3b1e7f72 found one test less strict, and approved its repair. The three simulator cases that had been excused are strict again. But 7 of 96 orders of `uneven` 3303 still fail as P12, none of them among the 32 that the suite plays.
Later edits to `test_last_copies.py` and to `test_a_copy_that_has_gone_keeps_its_commit` were not read. F509 has no test, and some new unit tests were not seen to fail first, though their finders' scripts were.

**Size.** The crates' `src` and the Python package have 136,400 lines with their unit tests, where 0.4.0 had 123,500. The aim was to end no larger.

## The outside check after the last fix

All 75 stretches ran on e51ac919's code, 20 at once: 91,659 calls under 3,712 faults. 128 promises held, 13 broke, one was inconclusive, and 118 were not exercised. Promises 65, 66 and 204 broke only by those below.

| promise | stretch | what it saw | verdict |
| --- | --- | --- | --- |
| 202 | `orders-directory` | Two commands did not name stopped nodes, after a restore. | **New:** [F510](bugs/F510-absent-node-is-unnamed-after-a-restore.md). |
| 75 | `overtaking` | A part took 10.1 s, against 8, beside an early load of the whole. | Its leader called that node slow for 6 s of them. **Why is not traced.** |
| 6 | `collapse-pair` | A healthy node waited 16.1 s, in 1 of 253 trials. | P5 and P6. |
| 7 | `known` | With no etcd and no remembered peers, each rack read three copies. | P7b. |
| 13 | `flood` | A load took 58.7 s, against 40. | Probably P13. Its logs were not read. |
| 193 | `orders`, `orders-power` | A node kept its copy against a later eviction. | Keeping wins. One had loaded it while unplugged. The other was paused 0.4 s after a load at its start, and was sent another meanwhile. |
| 32, 147 | `absences` | Exit 74, for a node that gave no answer. | As intended. |
| 137 | `absences` | Commands succeed though the list of pins was damaged. | As intended: a spare has it. |
| 229 | `backs` | A second `tag --back` moves nothing. | As intended. |
