# One function says what a node needs

**The problem.** Six functions each decided what was needed: `hold`, `is_useless`, `find_trim`, `spare_own`, `rank_of` and `review_drains`. Backups had three more.
Most were written for whole copies, and a copy now holds several parts. Tests on real agents found 17 ways in which they disagreed
([F2](bugs/F2-reader-displaces-a-staged-copy.md), [D1](bugs/D1-promotion-loses-its-source.md), [D2](bugs/D2-pinned-part-is-dropped.md), [D3](bugs/D3-older-part-evicts-newer-rollout.md),
[D6](bugs/D6-load-evicts-its-source.md), [D7](bugs/D7-load-waits-for-its-own-version.md), [D8](bugs/D8-small-lease-blocks-drains-and-yielding.md)).

**The design.** `Ledger::keeps` lists the needed parts of a copy, each with its reason. `Asker::hold` is the table of which reason gives way to whom.
Plans, trims, drains, backups and failed loads read those, and `may_take` asks again just before an eviction or a trim.
The planner still takes or leaves whole copies. `admission/room.rs` cuts inside them where the planner would wait, or would evict the load's own source.

| option | outcome |
| --- | --- |
| One order of strengths | Not built, since there is none: staging gives way to a reader, but not to that reader's backup. Hence a table. |
| Move single files between tiers | Not built. It would admit a pinned part's whole version where we refuse it, but [moves bred 26 bugs](copies-never-move.md). |
| Plan by files throughout | Not built. The search for a placement is bounded by versions, and a version may have 1,200 files. |
| Panic when a removal meets a need | Only in debug builds, for pins and staging. A lease may come into doubt after the plan, so the removal is refused instead. |
| Let a spread copy serve the parts that it has in the accelerator | Built. Otherwise a tier with room for one copy of a file must drop it in order to load it. |

**Wrong guesses.** We first let a copy in RAM replace one in the accelerator unless that had a ready part. But a part's folder is forgotten when a load waits for its version, and with it the part.
The rule now goes by files, and by whether a demotion was meant. We looked there because `tests/need_histories.rs` failed, in its 26th history, after all 17 cases on real agents had passed.

**Not measured:** the time of a poll, and the policy's hit rates now that a rollback replaces a version.

**Left.** That test also met [D20](bugs/D20-two-parts-on-disk-trip-an-assertion.md) and [M3](bugs/M3-staged-part-is-called-evicted.md). With both fixed, 384 of 384 histories passed at a load of about 40 on 32 cores.
After 512 more had passed on a busier machine, it joined the suite.
