# A deadline that needs no verdict, and calls that work one way

Both let a load get on before anyone has proven a failure. Figures are simulated, and are the slowest healthy node's seconds.

## The deadline

**The problem.** A domain read what a slow holder elsewhere had only once that holder was judged slow. A verdict needs a yardstick, and two
agents that have never seen a fast link have none. And a load whose upstreams answer and have nothing waited ten times longer for its backstop.

**The rule** (`member/deadline.rs`). A load asks its own domain's planner for chunks, and is granted only those that the domain has never read. So it
cannot break promise 5, whatever it believes. It asks after 4 s behind an upstream in another domain, if its upstreams together bring under two chunks a second, or a
twentieth of what its uplink has carried. It also asks after 40 to 48 s with no chunk at all.

| case | before | after |
| --- | --: | --: |
| The only holder is in another rack, and was always at a 160th: six cases of chunk and queue, worst of each | 3.5 to 138 | 3.5 to 8.5 |

**Against a stampede,** it asks for one chunk, and for more only while its own storage is four times quicker than that upstream. A narrow uplink, which storage
is behind too, so costs one read. It asks for nothing under `--max-storage-rate`, while it is short of CPU, or while its planner says to wait.

**What the tests caught.** We first used the account of reads made for other domains. But a chunk that is counted as read, held by nobody and in no grant passes for dropped, and was read twice.
It is an ordinary grant now. Far links read 1.4 needless copies, and slow storage was read by all who starved, so neither counts.

A separate test then found, on real agents, that twelve racks under `--max-send-rate` all met the deadline: they read 3.9 and 4.9 copies, against 1.7, and six read at once under `--storage-readers=1`.
Equally slow links with no cap gave 4.7 copies for 1.07.
So a load now asks only behind a holder that it has not seen loading, only while it has a permit to read, and not if it gets a fourteenth of its own cap on sending.
That case reads 1.69 copies again, two at once. The price: behind a slow loader, and on most nodes of a large fleet, a load waits for a verdict as before.

**Not chosen:** a deadline after which a load reads whatever it lacks. A separate study found that it cures the rest of P5 and P6, but it broke promise 5 in 14 of 150 `tenth` seeds.

## Calls that work one way

**The problem** is [P6g](bugs/P6g-senior-behind-a-frozen-proxy.md). A line carries words both ways whoever opened it, so a node that cannot be called, or cannot call, looked healthy until a call timed out.

**The rule** (`talk/lines/calls.rs`, `plan/roster/one_way.rs`). Each node knows whether anyone has called it, and whether anyone has answered it, in this load.
One that has not been called, while a mate has tried for 1.5 s, loses its permit, its lanes and its leadership. So does one that nobody has answered,
not even a peer that is speaking to it. After 5 s, what only an uncallable node holds may be read again.

| racks, and the fault | no fault | before | after |
| --- | --: | --: | --: |
| 3 and 3; the senior cannot be called | 4.5 | 25.4 | 7.4 |
| 3, 3 and 2; the same | 4.3 | 15.4 | 7.5 |
| 3; the same | 8.5 | 18.0 | 15.6 |
| 3 and 3; the senior cannot call | 4.5 | 16.8 | 5.0 |
| 3; the same | 8.5 | 8.5 | 11.9 |

The last got worse: the node used to read a third of the version for its mates.

**Not chosen:** giving no duty until a call has succeeded each way. Most nodes are called only once they have a duty, so each would need a call
made for the purpose, in every load of every version, ahead of the first read. Taking duties away costs nothing when all is well. It was not built.

**A wrong guess.** We first took any unanswered call for evidence. But a summoned node drops its own knock, so idle holders accused themselves, and three tests read storage needlessly.
