# Testing the fixes at the limits

Each separate test was made by a model that had not written the code, with real processes, on a crowded machine. Each find has a control.
The last two columns count bugs that 0.4.0 did not have.

| tried | build | finds | losses or wrong answers | bred by an earlier fix | bred by the fixes under test |
| --- | --- | --: | --: | --: | --: |
| The core, with 355 random trials checked | 7af149e5 | 13 | 0 | 3 | |
| Clients, and one node | 7af149e5 | 8 | 3 | 1 | |
| The operator's tools, with 19,000 steps checked against a model | 7af149e5 | 7 | 6 | 4 | |
| The fixes of the store and the record | d37e110a | 9 | 7 | 3 | 4 |
| The fixes of one node and its readers | 1619cfc4 | 10 | 2 | 0 | 6 |
| The mends of those finds | 1619cfc4 | 9 | 6 | 3 | 4 |
| The fixes of the core | 7cf27581 | 3 | 0 | 1 | 1 |

No test saw a wrong byte from an agent. Of the 31 finds in the changes, 15 were bred by them.
Nine of the losses and wrong answers needed a state disk that is mounted late, on a node with no lasting spare. Each mend there has brought another find, so that is the mechanism to simplify next.

**Undone:** [N404](bugs/N404-single-chunk-waits-for-its-slow-reader.md)'s fix, which read 2.3 copies of a busy store; [E210](bugs/E210-second-save-is-not-seen.md)'s fix, which destroyed a user's backup; and [D44](bugs/D44-spread-copy-is-never-gathered.md)'s, which evicted a staged copy while storage was down.

**No separate test has seen** the last mends: F414, F415, the last of F408 and E400, D406, D407, S403, the last of S402 and N401, and the later changes of receipts. Their finders' scripts pass.
The new tests of A400, A401, A402, S403 and of `pin`'s time limit were not seen to fail first.

## Tests that are less strict

A separate reading did not approve the first three. Each passed at 399499e5, and came to meet an older open bug when the order of events changed. That bug was not fixed, and the case is now excused.

| test | what changed |
| --- | --- |
| The simulator's `crowded` 392 | It may fail as [L14c](bugs/L14c-rise-is-not-planned.md), since loads may pass each other. |
| `aged` 19 | It may fail as [R7](bugs/R7-silence-by-line.md): in 3 orders of 24, where it was 1. It is only partly traced. |
| Order 13 of `uneven` 3303 | It may fail as [P12](bugs/P12-a-minute-without-a-chunk.md). |
| The new seeded test of tags and `gc` | A race that shows B403 skips the checks of order and of the tag's version. |
| The new case of a killed container | A hang of the keeper's own thread passes, as D313. |
| A rollout beside waiting servers | It still cancels each round's rollout, so at most two run at once. |
| Long lists from a peer | The bound on chunks' lengths is 32 times as high, as the product's is (P401). This was approved. |

## In turn with 0.4.0

An outside judge restarted 400 scaled-down servers with no fault, on 32 cores, with 2571b83c and 28a1ce86 in turn. The host withheld much CPU, so every run missed its limit of 86 s, and these show neither a gain nor a loss.

| build | serving, s | copies read | CPU-seconds a GB | seconds of CPU withheld |
| --- | --- | --- | --- | --- |
| 0.4.0 | 121.3, 122.9, 103.8 | 1.00, 1.00, 1.00 | 57, 57, 51 | 952, 899, 407 |
| now | 135.0, 111.0, 112.7 | **1.81**, 1.00, 1.00 | 65, 53, 53 | 1,194, 459, 431 |

Two things may be losses, and are not traced: the 1.81 copies of the most starved run, and 7 to 9 s more at about the same withheld CPU. No logs were kept.

## Earlier breaches of the outside check

Twenty stretches for the record, tags, `gc` and power cuts ran on ae92168f.

| promise | stretch | what it was |
| --- | --- | --- |
| 209 | `declared-tight` | [F409](bugs/F409-coded-copies-hide-a-pin-in-the-way.md). |
| 193, 66 | `orders-rotating` | A node loaded a version and was stopped, both while etcd was paused. Keeping wins. |
| 7 | `known` | [P7b](bugs/P7b-no-councillor-in-reach.md). |
| 32, 137, 147, 229 | `absences`, `backs` | As intended: an unknown outcome is 74, a spare has the pins, and a second `tag --back` moves nothing. |
| 41 | `keeps`, on 7af149e5 | [D6d](bugs/D6d-risen-files-do-not-return.md). |
| 29, 73, 104 | `snug-churn`, `snug`, `vanishings` | Seen once before, and not again in six runs. Not traced. |

## The outside check, after the last fix

56 of its stretches ran on 28a1ce86, 22 at once: 63,885 calls under 2,612 faults.

| promise | stretch | what it saw | verdict |
| --- | --- | --- | --- |
| 6 | `collapse`, `collapse-pair` | A healthy node waited 10.4 and 10.9 s, in 2 of 228 trials. | P5 and P6. |
| 4 | `calm-slow` | A node on a slow link with a queue of 2 s lost etcd and storage, and got no chunk for 102 s. | [P500](bugs/P500-messages-fill-a-slow-planners-link.md). |
| 193, 66 | `orders` | Two nodes kept a copy that they had loaded while etcd was down, or just restored. | Keeping wins. |
| 193, 66 | `orders`, `orders-rotating` | Two kept a copy that they had loaded 0.1 to 0.3 s before an eviction that called them absent. | Keeping wins. Each was cut off from etcd, or had yet to register again, from before the load until after the eviction. |
| 209 | `declared-tight` | A declared model was staged and never pinned, below one that does not fit on the disk. | [D500](bugs/D500-pin-gives-way-for-nothing.md). |
