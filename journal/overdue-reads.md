# When is a late read of storage a failure?

**Decision.** Only by comparison with the same reader's own past. A lender is overdue by its own usual time, and a head has fallen by its own peak rate. A reader that is not known to have been quicker is waited for.

## The problem

An outside checker saw [two breaches](breaches-after-the-schedule.md) that pull in opposite directions. A rack read a chunk twice with no fault, and a rack waited 13 s for a slow reader.
Real runs are of release builds on kernel-shaped links, on 32 cores that others had loaded to between 50 and 130.

## Lenders

On links of 0.25 to 4 MB/s behind queues of 1.2 s, healthy lent reads took up to 5.6 s. The borrower's own took a quarter of a second, and it went by those ([R8c](bugs/R8c-slower-lender-looks-overdue.md)).

| option | result |
| --- | --- |
| Take nothing back for lateness | A lender that collapses with a chunk of 4 MiB holds its borrower for 34 to 39 s in the simulator. Three tests fail. |
| Go by the lender's earlier chunks alone | By the logs, that cures two of four real cases. The other two were first reads. |
| Let the lender judge itself | Not built. Behind a collapsed link's queue, its word takes 4 s more. |
| **Its earlier chunks, or else its link's peak rate, and never while it loads** | A second read in 0 of 12 real runs, against 4 of 12 on the same seeds. Those three tests pass. |

The plan carries the peak rate. A lender's first report can come just after the plan that names it, which left one test at 34 s, so that report now causes a new plan.

## Heads

The slow head has five to thirteen reads open. Each would take 2.6 s alone, so none is overdue once its own queue is left out, and [the earlier patch](overdue-heads.patch) broke promise 5.
But its way to storage has room for only a sliver of what it carried, and that is a failure too. The head says so once:

- a read is 5 s old, and nothing but its own reads is on its way to it, and
- bytes arrive evenly, at under a twenty-fifth of the rate that those reads have sustained in this load.

Its planner then takes it for fallen, if it is the last reader in the domain, a mate can take over, and no other domain feeds them. Otherwise our own traffic might be the cause, and other domains hedge late reads anyway.

In a rack of 16, one node's storage dropped to 50 kB/s in mid-load. These are the slowest healthy waits, with a limit of 13 s:

| | trials | over the limit | the five worst |
| --- | --: | --: | --- |
| before | 24 | 3 | 9.7, 12.3, 13.7, 19.0, 21.8 |
| by a thirty-eighth of its quickest read | 24 | 1 | 7.0, 7.8, 8.1, 10.6, 17.2 |
| **by a twenty-fifth of its sustained rate** | 36 | 1 | 8.1, 9.0, 11.0, 12.2, 16.3 |

The quickest read was dropped because a shaper passes a lone chunk in a flash. In the two worst trials the head had shared storage with fifteen others, and had never had much over 1 MB/s.
Its rate in earlier loads would prove those too, but only the load keeps that figure.

## Wrong guess

That the simulator could not produce the second read. It did, in two existing tests, and its check excused it by the borrower's own yardstick.
