# Sites: rings within rings

Racks stand in pods and zones, and the links between those are narrow. The ring of domains was in order of arrival, so
it crossed those links at random: with 18 racks in three sites, 5.3 copies entered a site, and a load with a floor of
12.8 s took 47.9.

Unless said otherwise, nodes have 12.5 MB/s and each site's link has 18, which storage reads cross too. The model is
160 MB in 256 KiB chunks, and the fleet is 18 racks in sites of 8, 6 and 4.

## The order of domains
We built four. ed24d88 has them all, chosen by `CHAINLOAD_SITES`, and f5f1517
removes the first three.

- **flat**: one ring in order of arrival, as before.
- **sorted**: one ring, sorted by path. It enters each site once, and is the smallest change there could be.
- **tail**: each site is a ring of its own, which takes one place in the ring around it. Chunks enter at the site's
  eldest loader, its *gateway*, and leave from the domain before that, its tail.
- **readers**: the same, but the gateway also fetches from each domain of its site that reads storage.

**Simulated**, with six seeds (`--example sites`): the mean wait over the floor, and then the most copies that entered
a site. A dash means that the simulator stopped the run, because more than 1.5 copies had entered.

| | flat | sorted | tail | readers |
| --- | --- | --- | --- | --- |
| racks of 4 | -, 5.59 | 1.25, 1.42 | 1.14, 1.01 | **1.08, 1.02** |
| racks of 1 | -, 5.33 | -, 1.56 | 1.17, 1.13 | **1.06, 1.00** |
| racks of 1, 80 ms between sites | -, 5.53 | -, 1.55 | 1.29, 1.16 | **1.15, 1.01** |
| sites of 24 racks and of 1 | -, 1.70 | -, 1.67 | 1.45, 1.20 | **1.07, 1.00** |
| three levels, racks of 3 | -, 5.58 | 1.29, 1.48 | 1.18, 1.05 | **1.11, 1.05** |
| arrivals over 20 s | -, 4.58 | -, 2.02 | 1.23, 1.05 | **1.18, 1.07** |
| holders in one site | -, 3.91 | 1.11, 1.07 | 1.10, 1.00 | 1.10, 1.00 |
| sites of 2 racks and of 1 | **1.06**, 1.30 | 1.07, 1.37 | 1.11, 1.00 | 1.11, 1.00 |
| two loaders that begin with half each | -, 4.30 | **1.11**, 1.16 | 1.22, 1.00 | 1.26, 1.00 |

**Sorting is not enough.** What the middle of a site reads from storage leaves the site, goes round the fleet, and comes
in again for the racks before the reader. A latecomer that sorts first fetches from outside what its neighbours hold.

**The tail has no upload to spare.** It sends the next site a whole copy, and its own gateway all that the site has read.
A reader has room for that, because its successor reads about as much as it does, and need not be sent those chunks.

So we kept **readers**. It needs no message, timer or constant of its own. A gateway asks for each chunk once, and a
reader offers a chunk before it can have been round the other sites. The cost is that a gateway listens to as many
domains as its site has readers, which the storage budget bounds at 32. The last row is the one loss: a loader that
begins with half is not known as a source, so its chunks reach the gateway through the tail.

We did not build two others. **Lanes between sites**, as between racks, would spread a site's link over all its racks,
but a latecomer's lane would bring in what its site already holds, unless something tracked every site's holdings.
**A line that flows both ways** needs no gateway, but a middle site would send its own reads out twice.

**A wrong guess.** At first the gateway was always the eldest loader. A rack with a holder in it counts as a loader if
its other nodes load, so the site imported what it had, and the tail sent two copies: 1.40 times the floor. A domain that
has every chunk now goes first, which gives 1.12, and a rack that thaws after its site has finished imports nothing.

## A site that is cut off
Most agents know only the twenty seats of the fleet's council. A small site may have none of them, and each of its racks
would then plan alone and read a copy. Telling every agent of every seat in its site is the quadratic design that
[lost before](control-plane.md#sending-the-seats-to-fewer-agents). So each site has a council of its own, run by the same
code, whose members stand after the fleet's. An agent follows at most twenty more keys for each level.

## On real links
Real agents under the external judge, on kernel-shaped links, with every byte checked. Other work had the machine
oversubscribed up to threefold. These runs are from before the handling of slow links was rebuilt. Pods and distance
came from a copy of the judge with one more level of routers and a delay line on each site's link.

| | slowest wait, s | copies into a site |
| --- | --- | --- |
| 72 nodes together, on three seeds | 15.4, 14.5, 14.6 | 1.04, 1.01, 1.02 |
| the same fleet with no sites and no narrow links | 14.5 | |
| one node in each rack, over 3 s | 14.1, 14.1, 14.1 | 1.01, 1.01, 1.01 |
| two racks unplugged for 16 s | 15.0, 15.1, 14.8 | 1.15, 1.13, **1.58** |
| five pods in the three sites | 14.7 | 1.03 |
| sites of 14 racks, 1 and 1: together; arriving over 20 s | 15.0; 15.0 | 1.03; 1.07 |
| holders in one site; a site that starts 6 s late | 14.0; 15.6 | 1.01; 1.02 |
| 30 ms between sites | 17.4, 17.7, 15.3 | 1.07, 1.09, 1.03 |
| 80 ms between sites: together; one in each rack | 15.3; **22.0** | 1.02; **1.51** |

Four sites of two racks, cut off from a fleet of 68 racks, read 4.0 copies between them. Before, they read 8.0.

The run of 22 s logged many bypasses by the domains behind each gateway, whose standby is outside the site. That led to
the rule that a standby beyond a site's link is used only when the way in has failed. The run of 1.58 copies also read
1.35 from storage. We have no logs of it, and three more runs of that phase took in 1.12 to 1.18.
