# The baseline

**6ab0fc88aa242d5cf5284c3c333c264a25de3e3b** is the first commit that does the whole job: publish, agents, chains
with stealing, tiers, `run`, the demo and the benchmark. Each rack reads storage for itself there
(`--cross-domain` is off by default). Later work is measured against it with `chainload bench --binary`.

All figures are real processes at 1/1000 of the target's rates, on one 32-core machine that other work kept busy
(load average 40 to 60). The model is 64 MB of fresh random bytes in 128 KiB chunks, every byte was checked, and the
floor is 5.12 s. They are the slowest wait in seconds, for every run made, in order.

| `chainload bench` | runs | copies from storage |
| --- | --- | --: |
| `--nodes 16 --racks 1 --mode direct` | 42.7, 41.0, 41.0 | 16 |
| `--nodes 16 --racks 1` | 16.07, 5.60, 5.70, 5.49, 5.56, 5.50, 5.56, 5.56 | 1.000 |
| `--nodes 64 --racks 4` | 10.7, 10.0, 10.4, 10.0, 10.8, 11.6, 8.6, 10.0 | 4.000 |
| `--nodes 16 --racks 1 --mode warm` | 0.010, 0.007, 0.007 | 0 |

No rack read a byte twice in any run through agents. With four racks, storage alone needs 6.4 s for its four copies.
The 16.07 s run is most likely the machine's doing: later builds also took 10 to 15 s whenever other work swamped it.

## Stealing, on and off

One head's link to storage drops to 5% after a second, and stays there:

    chainload bench --nodes 16 --racks 1 --fault slow-storage,at=1 [-- --stealing false]

| at the baseline | runs | median | worst |
| --- | --- | --: | --: |
| stealing off | 20.2, 5.8, 9.1, 17.0, 11.2, 8.3, 18.2, 19.3 | 14.1 | 20.2 |
| stealing on | 7.3, 5.4, 6.8, 11.9, 10.8, 5.6, 12.1, 10.8 | 9.0 | 12.1 |

Storage served exactly one copy in all sixteen runs. Without stealing, the wait depends on how much of its grant
the head had left when it was struck.

Stealing should have done better than that. Storage's record of the slow head showed why: it had up to 15 reads in
flight, where about four fill its link, and a read that has begun cannot be stolen. Parallel reads share a link
and so land together; that looked like a leap in the rate, which widened the window, round after round. 0a48094 caps
the window by what was delivered during a read's whole flight. Alternating with the same tree without it:

| | before | 0a48094 |
| --- | --- | --- |
| the slow head, stealing on | 11.3, 7.0, 8.4, 5.7, 9.6 | 6.7, 8.6, 7.4, 7.8, 6.8 |
| 64 nodes in 4 racks, no fault | 6.59, 6.63, 6.35, 6.36, 6.39 | 6.11, 6.08, 6.32, 6.20, 6.12 |

50d8df1 attacked the same growth by lengthening the rate's memory. With both, at 45fb160:

| the slow head | runs | median | worst |
| --- | --- | --: | --: |
| stealing off | 15.6, 20.4, 12.7, 18.1, 12.7, 13.0 | 14.3 | 20.4 |
| stealing on | 6.0, 6.7, 5.9, 5.6, 5.5, 7.5 | 5.9 | 7.5 |
| stealing on, without 0a48094's cap | 6.1, 6.7, 5.9, 6.7, 7.9, 5.9 | 6.4 | 7.9 |

What remains is the reads in flight: each takes 1.3 s on the slow link, and promise 5 forbids reading it elsewhere.

## The README's plot

`scripts/measure-wait` alternated 3e14654 with the baseline, in racks of eight. [wait.jsonl](wait.jsonl) has every run.

| nodes | 3e14654 (one copy from storage) | baseline (one for each rack) | direct, worst of three |
| --: | --- | --- | --: |
| 8 | 5.40, 6.19, 5.45 | 5.70, 5.64, 5.66 | 32.0 |
| 16 | 6.28, 6.39, 5.81 | 6.08, 5.60, 6.71 | 32.1 |
| 32 | 5.81, 5.81, 5.75 | 7.57, 7.71, 7.34 | 52.4 |
| 64 | 6.00, 6.04, 6.03 | 14.60, 15.68, 15.65 | 103.2 |

Up to 16 nodes, storage can feed every rack, and there is nothing to gain. This is the third series, kept off the
processors that builds were using; the direct runs were made earlier. Two were set aside whole, because other work
disturbed them. The first did not alternate, and flattered us: the baseline took 15.6 s at 16 nodes, and ours never
over 6.4 s. In the second, ours took up to 14.6 s and the baseline up to 13.1 s at 32 nodes, and 8.5 s against 16.0 s at 64.
