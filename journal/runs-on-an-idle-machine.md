# Runs on an idle machine

Did [the rules of 5e3e681f](receivers.md) make restarts with faults slower? The simulator said so for 400 nodes, and a crowded machine could not tell for thin uplinks.

**Probably yes, in both cases, on few runs.** They made it faster where an uplink falls to a fifth. No promise was broken. We do not know which rule costs the time.

## Method

An outside judge ran real agents on shaped links, and compared every byte. *Before* is 7bbdc848 and *after* is 217be397. Besides 5e3e681f, ffa2473a (lend to one version at a time) lies between them.
Both come before the one schedule of storage, 6fc12e02. Release builds ran alternately with the same seeds, in three rounds, on a virtual machine with 32 AMD EPYC cores that ran nothing else.

We took that machine to be quiet, but its host was not. These are the CPU-seconds for which its cores waited for the host:

| round | before | after | length of each, s | |
| --- | --: | --: | --- | --- |
| 1 | 1,507 | 1,560 | 278, 288 | spoilt |
| 2 | 389 | 308 | 242, 238 | disturbed; we do not know in which part |
| 3 | 1 | 25 | 133, 139 | quiet |

Each round ran the 400 servers alone. Rounds 1 and 2 then ran both small fleets with two seeds each, all four side by side.

## 400 servers with slow, frozen and dead nodes

Each cell is before / after. Times are in seconds.

| round and seed | last healthy server serves (limit 90) | slowest healthy load | median load | slowest node with a fault | copies read from storage (limit 1.2) |
| --- | --- | --- | --- | --- | --- |
| 1 | 117.1 / 121.3 | 78.1 / 82.3 | 54.4 / 69.9 | 80.7 / 92.0 | 1.02 / **1.99** |
| 2 | 98.9 / 99.0 | 59.9 / 60.0 | 58.0 / 49.9 | 84.4 / 75.2 | 1.03 / 1.06 |
| 3 | 86.6 / **94.6** | 47.6 / 55.6 | 46.4 / 46.4 | 72.3 / 74.2 | 1.04 / 1.03 |

In the one quiet pair the medians are level, and the last server is 8 s later and misses its limit. The two copies came once, while the machine was short of CPU, and have not been traced.

## Small fleets

The slowest healthy node's load, before / after, in seconds.

| | limit | round 2, seed 2 | round 2, seed 4 | round 1, seed 1 | round 1, seed 3 |
| --- | --: | --- | --- | --- | --- |
| **53 nodes behind thin uplinks** | | | | | |
| starting together | 13.8 | 14.0 / 14.5 | 14.3 / 14.8 | 17.3 / 18.9 | 17.7 / 16.8 |
| starting over 7 s | 20 | 21.8 / **23.8** | 22.2 / **24.9** | 31.2 / 24.5 | 31.0 / 26.2 |
| eight agents crash and two freeze | 17 | 14.4 / **17.6** | 15.5 / **18.1** | 21.9 / 18.9 | 21.9 / 17.6 |
| **48 nodes in 24 racks** | | | | | |
| no fault | 18.4 | 18.2 / 18.3 | 18.3 / 18.4 | 22.0 / 18.7 | 22.7 / 18.7 |
| three uplinks fall to a twentieth | 20.8 | 19.9 / 19.9 | 19.5 / 19.9 | 29.9 / 19.4 | 31.4 / 19.5 |
| three uplinks fall to a fifth | 20.8 | 25.6 / 23.3 | 26.6 / 22.7 | 30.4 / 26.6 | 28.7 / 24.7 |

Round 1 reverses the order for thin uplinks. We trust it less, since there the old build took 22 s with no fault, and 18 s in round 2.
The new build missed the limit with crashes in all four runs, and the old one met it in both runs of round 2. Two seeds of one round share the host's disturbance, so they are not independent.

## Not run

We meant to time the one schedule against 0.3.0 (02c03792): three models on 188 servers, a rare model beside popular ones, small models beside a large one, one replica in one rack, and a restart in which a third of the servers stay dark.
None of these was run on this machine.

Next, repeat the above on a quiet host with each rule of 5e3e681f taken out in turn. Thin uplinks with crashes is the cheapest case that shows the loss.
