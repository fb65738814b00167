# Keeping both limits on storage true

## Readers

**The problem.** An outside checker saw five to seven nodes read at once on a budget of two, with no fault ([P7e](bugs/P7e-a-reader-for-each-version.md)). Twice the budget is allowed, for reads that outlast their permits.
But that margin was spent twice: by the schedule, which counted versions and not their readers, and by each version's planner. And with turns of 4 s, a third version on one reader had to pass the budget.

**The design.**

- A planner reports how many nodes may be at work, and how many of those are leaving. The schedule deals twice the budget as *slots* (`schedule/src/slots.rs`), and never takes back one that is in use.
- A new permit comes into force only with a slot (`plan/grants/handover.rs`). Slots that nobody needs go to versions with several readers, so that those move permits without asking.
- While more versions wait than read, a turn that has brought a chunk ends sooner.

Twelve simulated nodes, twelve seeds each: the most readers at once, the longest that a version waited for a read, and the mean of the slowest load, in seconds.

| versions, in MB | budget | before | slots and short turns | and a place is kept |
| --- | --: | --- | --- | --- |
| 12, 1, 1, 1, 1 | 2 | 6, 2.2, 7.4 | 4, 3.2, 7.8 | 4, 3.2, 7.8 |
| twelve of 1 | 2 | 6, 5.1, 5.0 | 4, 6.1, 5.2 | 4, 5.1, 5.3 |
| eight of 10 | 1 | 7, 9.0, 42 | 3, 8.6, 61 | 2, 8.0, 64 |
| eight of 10 | 4 | 9, 4.6, 25.5 | 7, 8.1, 25.4 | 7, 4.8, 25.9 |
| sixteen of 2 | 2 | 7, 9.1, 13.3 | 6, 9.1, 13.0 | 4, 6.5, 14.0 |
| sixteen of 2 | 1 | 8, 14.8, 16.8 | 6, 8.9, 19.5 | **4**, 9.0, 24.0 |

The last column also ends a turn whose chunks have all been granted. Before, such a version kept its readers, so a rollout did too beside waiting servers.

**What went wrong on the way.**

- A version that lacked a slot was passed by those that had just had their turns, and still held theirs. Its place is now kept.
- We guessed that slots could replace the rule that puts off a move of permits. In a mass start of 224 racks, the median then took 5.2 s for 4.9, on eight seeds: readers stopped before their successors could begin. The rule is back, in terms of slots.

**What it costs.** Loads that used to pass the budget now take what it allows, as the table shows. Within the budget they are up to a tenth slower.

## What is drawn

**The problem.** [The bucket](one-bucket.md) knew only what it had paid for. Grants piled up during an outage, and were read at once: 34 MB in 5 s under a cap of 4 MB/s. Denied loads borrowed a fifth of the cap on top of it.

**The design.** Planners report what has landed, at its true size, and members report what they read without a grant. While that is over half a second and two orders ahead of the cap, the bucket fills at a fifth of its rate.
It does not stop, or denied loads could starve all others. And a version that has read nothing for 5 s gets one order in 5 s, even if nobody else wants the cap.
The worst 5 s after that outage now have 25 MB, of 20 allowed. It costs a stalled version up to 5 s for its next grant.

| option | why not |
| --- | --- |
| Only slow the bucket afterwards | 36 MB in 5 s: the pile alone was 32. |
| No borrowing while the planner says to wait | A denied part would wait for others' whole loads. |
| Borrowers ask for credit first | It needs an answer from a planner, and they borrow because planners have failed them. |
