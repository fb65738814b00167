# A load asks for itself before it fails

**The problem.** Seven bugs broke promise 12 in the same way: [N8](bugs/N8-denied-load-fails.md), [P8c](bugs/P8c-wrong-name-fails-another-load.md), [P8d](bugs/P8d-seventeenth-lender.md),
[P8g](bugs/P8g-slow-lender-after-a-silent-one.md), [P9c](bugs/P9c-given-up-before-all-have-answered.md), [P9d](bugs/P9d-helper-out-of-the-planners-reach.md) and [P15d](bugs/P15d-lender-passes-over-a-slow-place.md).
A load failed on its planner's word. But a planner names only idle lenders, only those that it can reach, and each for a turn of 2 s.

**The rule.** That word is needed, and is not enough. The node first asks every agent that it knows of for the chunk or manifest that it lacks: its mates, the seats, and the last 32 mates to leave the registry.
It asks one, then four, then twenty. Each has 30 s, as long as it says that it is reading. Whoever says yes is borrowed from, with no grant, at [a small share](bugs/N8f-borrowers-pass-the-cap.md) of the cap (`member/canvass.rs`).
For such a borrower an agent lends even while it loads, and sends what it holds in memory without reading storage.

The canvass begins after 6 s without a chunk, beside the planner's inquiry, so that the silent are not waited for twice. A part that has been told to wait begins after 20 s.

**What went wrong on the way,** in the simulator.

| first form | what happened | now |
| --- | --- | --- |
| Every agent that is asked reads storage. | One bad chunk among 192 loaders cost 2.6 copies, against 1.55. | An agent refuses what has failed it in the last 5 s (`session/refusals.rs`). |
| A fellow loader reads too. | On a store that needs ten minutes for a chunk, it read that chunk twice at once. | It refuses what it is fetching itself, under that name. Refusing all that it wants was [N8b](bugs/N8b-helper-waits-for-another-file.md). |
| A holder lends from storage. | 0.56 copies were read beside a holder, against a limit of 0.1. | It sends its own copy. |
| Any chunk that lands ends the canvass. | A bad source's last sound chunks were still going round, so loads failed after 13 s, where they took 5. | Once the planner has given up, only the chunk in question does. |

Real agents then showed that it took [no answer](bugs/N8c-lender-restarts.md), [an old one](bugs/N8d-stale-answers.md), or [one about another chunk](bugs/N8e-wrong-question.md) for a no.

**Not built.** Asking the juniors of other domains. A mistyped digest on 2,400 nodes would make six million calls. So P8d and P9d stay open for those.

**Cost.** Each load that fails makes a call to each agent that it knows: about 30 in a fleet of any size, and one for each domain on a councillor. Among 192 simulated nodes that took 3 ms.
Beside an agent whose read hangs, a hopeless load can take up to 30 s longer. Earlier builds hang up on the question, which counts as a refusal.
