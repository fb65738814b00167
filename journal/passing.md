# Who may pass a load that waits for a lease

**Problem.** `--no-wait` may give 75 only if a version does not fit now, and a queued load must not starve. With a strict queue, 2 MB were refused beside 37 MB of free room ([D201](bugs/D201-what-fits-waits-behind-a-stuck-load.md)).
Batch schedulers backfill by each job's declared length. A lease declares none, so a later load must be taken to last for ever, and any of the present leases to end.

| rule | outcome |
| --- | --- |
| Pass whenever both fit the cap | Starves. In 100, let 30 last and 40 end, with 65 queued: a later 20 keeps it out for good. |
| A formula over whole copies in one tier | Built and undone (b2bf5797). With a lease on a part, or `--with` across two tiers, 100 small loads passed one that waited all 100 s. It evicted the queued load's own base, and still gave 75 behind two ranks or beside a pin. Its property test shared its model. |
| Protect only the first in line | Not built. A later load could keep a server's last rank out for good. |
| Try each lease by itself | Not built. It refuses everything if the queued load needs two servers to end. |
| Search the sets of leases, asking the planner | Chosen (`cache/src/admission/passing.rs`). |

The search divides what is in use into pieces that can come free apart: a copy, or those of its files that the same parts keep. Loads further ahead are pieces too. It goes through the pieces from the largest,
and drops each sum that has room for both loads, or for neither even with all the rest. Equal sums count once, so equal servers cost the square of their number. After 1,024 sums the load waits its turn.

**The test** knows nothing of the rule. It plays one random history on a real cache twice, with and without the later loads, and compares who gets in. It found these flaws in the first drafts, each after 700 to 3,300 histories:

| history | cause | outcome |
| --- | --- | --- |
| Two queued loads want overlapping parts of one version. | What they share was counted twice. | Fixed. |
| The queued load has a leased part in the wrong tier. | It was taken to keep that copy, where it would begin anew. | Fixed: both ways are tried. |
| The queued load needs the room of a part's folder in its own copy. | All of that copy's bookkeeping was taken to last. | Fixed. |
| A load further ahead will keep some files of a leased copy. | They were taken to come free with the rest. | Fixed. |
| Two loads are queued for two tiers, to the last file. | Whether the second fits depends on where the first has put its files, which it chooses without regard to the second. | Left. The test queues one load for two tiers. |

**What it costs.** A load that fits is still held back if it could keep an earlier one out: with 40 free, 45 queued and ten leases of 1, a further 1 waits, though those ten may never end. The two promises conflict there, and the earlier load wins.
Prefetches now pass by the same rule, so a rollout no longer waits for a stuck reader.
