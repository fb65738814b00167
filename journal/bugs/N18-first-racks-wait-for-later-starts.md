# N18. The first racks wait for as long as others keep starting
Status: fixed

**Found by** the same tracing as [N17](N17-early-start-searches-every-process.md).

**How it showed.** 400 real nodes started one after another, over 14.7 s, with no fault. The slowest engines were those of the *first* rack, which had their weights after 48.5 s.
Twenty-two racks became whole within two seconds of each other. Over 19.4 s it was 55.6 s, with little work done in the last ten. An engine that has its weights after 51 s serves after 90.

**Cause.** Every rack relays, so the first gets most of its chunks through the newest. An early load puts others' chunks before its own first files only if it trails them by a fifth of the version.
But each newcomer stalls the leaders, so the next does not find them that far ahead. They so finish about 37 s after the last rack that kept its order began.

One machine starts 400 nodes more slowly the busier it is. So there a little more work for each node costs seconds, and a measurement follows the host's load.

**Attempts.** All are in [latecomers.patch](../latecomers.patch), but for the second. The figures are simulated seconds until the last healthy engine has its weights.
The fleet with no fault has 25 racks of 16, in one order. That with faults has 8 racks of 16, of which about 4 nodes slow down, 4 freeze and 2 crash: the worst of 8 orders, and in brackets how many passed 51.

| a latecomer gives way from | no fault: starts over 9 s | 12 s | 15 s | faults: 5.5 s | 10 s |
| --- | --: | --: | --: | --: | --: |
| a fifth, as now | 45.2 | 48.3 | **51.8** | 45.0 | **54.5** (1) |
| a seventh | 46.1 | 48.8 | 50.5 | | |
| a tenth, in its first 3 s, as 55530738 did | 46.0 | 45.2 | 43.9 | 47.5 | **53.7** (2) |
| the same, if the rack that feeds it is behind too | 46.0 | 47.9 | 48.9 | 50.0 | **55.4** (3) |
| a tenth, but a fifth again once it has 55% | | 48.1 | 49.6 | 45.0 | **60.3** (1) |

As now, starts over 0, 3, 5, 7 and 19 s take 39.6, 40.7, 42.0, 44.0 and **53.7** s. In a second order, 12 s took 49.2 as now, and 48.1 as 55530738 did.

So rule 9 of [N1](N1-restart-with-faults-is-late.md) made this 1 to 8 s worse, for starts over more than 10 s. It was not undone, because three of the 16 nights with faults then took 3 to 6 s longer, and none gained 3.
One that gives way gets its first files from spare upload, which the faults presumably take. Nor does undoing it end the bug: 25 racks of two, over 15 s, took 50.8 and 52.9 s without it, and 50.8 to 50.9 with it.
The last two attempts gained little with no fault, and made the worst night worse.

**Lead.** Let the leaders go around racks that are much later, as they go around a slow one. That was not built.

**Test.** `the_first_racks_are_on_time_however_long_others_keep_starting` is expected to fail.

## Fixed

Leaders now count the time that latecomers have cost them as part of their lead: see [the journal](../receivers.md). The test above passes with its 51 s, by about a second.
On real links, the first of thirty early loads that start over 23 s took 15.7 s, where it took 23.0. 400 real nodes have not been run with it.
