# A region comes back

**State.** The target is missed. 2,400 real agents first collapsed. With the mends below, the slowest waits 73 to 138 s for a goal of 63, and with faults
110 s to over 150 for a goal of 72. No reader got a wrong byte in any run. The cause remains: one thread has a line for each version in each rack.

## The method

[The rig](../testing/machines/README.md) plays [`region`](../testing/machines/scenarios/region.toml) and [`region-faults`](../testing/machines/scenarios/region-faults.toml).
Bytes and rates are at 1/10,000, and times are true. Agents encrypt, start with their loads, and remember nobody. A server waits for its model and both of its adapters.
Every reader checks SHA-256 against the source. Builds are releases without LTO.

[The floors](../testing/machines/floors.py) count only the models' bytes. The slowest's is 55 s of storage, or 51 s when servers arrive over 50 s.
The median's is 12 s, in which storage could serve the cheapest half of the servers. The scheduler favours the most wanted model, which here is the largest, so it is far from that.

What the scale distorts:
- Manifests, handshakes and messages do not shrink. Chunks are 32 KiB, so a manifest takes 128 times its true share of storage. A real bucket would feel the stampede below far less.
- About 75 agents share a machine and its address. Allowances that go by address are shared too.
- An agent's CPU includes the kernel's work to carry its packets through the rig's links. The kernel had about two fifths of the planner's samples when there were adapters.
- The machines are virtual, are joined by tunnels, and may differ in speed by a factor of two. Each group of runs had new ones.

## The question for many machines

Do 2,400 agents with 520 versions load within 1.15 floors when each has processor time to spare, and does one planner keep up with over 200 racks?

One machine cannot say. With 1,000 agents and 208 adapters, at two fifths of the bytes and with the largest model whole, nearly all of 32 cores were busy for over four minutes.
None of three runs ended or left a record, nor did one of 0.2.0. 145 agents use 4.3 cores even with few bytes, so 2,400 need 70 before they relay anything.
We took 32 machines of 8 cores, and four small ones for storage and etcd. In the final runs the median one was 43 to 55% busy.

Further questions for those machines: which of the mends ends the collapse, and where does the planner's time go while servers arrive over 50 s?

## The collapse

On 57ec1df9, with no fault and the largest model whole, 243 of 7,200 loads ended in 110 s, all of them adapters. The logs show three steps.

1. Over 5,000 lines reach the fleet's planner in a few seconds. It is 700 ms late, so each version moves to the next councillor, who is then late. After 20 s there were 90 planners.
2. Nobody has spread the manifests. At 5 s every loader asks storage unbidden: 1,500 reads in that second, against about 60 before.
3. Reads time out, so every version doubles its recruits up to the whole fleet. An agent chose a planner 900 times.

The rig's bucket was then a Python server, which the stampede overwhelmed, so that run is not the product's fault alone. nginx now makes the delays.
We did not run the unmended build again, but the second and fifth rows below show the same stampede.

## What we tried

These are single runs of trial builds with no faults, on seed 0 unless one is named. We cut the failing ones short.

| | slowest, s | loads unfinished | manifests read, MB | fleet planners at the end |
| --- | --: | --: | --: | --: |
| no mend, and no adapters (the floor is 53 s) | 62.5 | 0 | 6 | 1 |
| each version has its own order of councillors | over 80 | 2,922 | 133 | 287 |
| that, with a stagger and at most four recruits | over 75 | 1,132 | 39 | 17 |
| the stagger, four recruits, and four threads | over 75 | 3,133 | 68 | 261 |
| only keep a late planner | over 85 | 2,106 | 118 | 6 |
| **all five mends** | 66.0 | 0 | 4 | 1 |
| the same with faults | 66.1 | 0 | 3 | 1 |
| all five, seed 12, on the final runs' machines | 89.9 | 0 | 5 | 2 |
| 4731146d, seed 12 | 137.7 | 0 | 22 | 3 |
| that, with [a wait of 25 s](longer-wait.patch) for every councillor | 74.8 | 0 | 6 | 1 |

The five mends are these. All but the last apply from 17 racks.
- A late fleet planner is kept, for 5 s of silence or 10 s for a first answer, even if it stands aside. It gives its followers 2 s.
- Each loader adds up to 20 s before it asks storage for a manifest unbidden.
- Recruits double every 20 s, and not twice a second.
- 200 racks get a new plan at most twice a second.
- Beyond 32 versions, those that an agent only plans tick less often.

So neither keeping the planner nor the stagger is enough by itself. What each of the last three gains was not measured.
Keeping the planner [costs time under faults, and can break promise 6](successions.md).

**Wrong guesses.** We expected more planners or threads to be enough, but each change of planner costs thousands of handshakes, and the changes went on.
We also took the two runs of 66 s for a cure. They shared a seed and their machines, and no later run was as good.

## The final runs

They are of 4731146d, which has the five mends and waits long for only one councillor. Runs with and without faults took turns, and none was repeated.
Since then, 88e1d1af keeps a late planner only where there are many versions. **That has not run at this size.**

| | seed | slowest, s | floors | median, s | copies | planner, CPU-s | etcd's busiest member, CPU-s | fleet planners at the end |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| no faults | 11 | 72.9 | 1.33 | 58.4 | 1.02 | 48 | 48 | 2 |
| | 12 | 137.7 | 2.50 | 92.1 | 2.09 | 97 | 85 | 3 |
| | 13 | 75.8 | 1.38 | 64.6 | 1.04 | 47 | 44 | 2 |
| faults | 11 | 1,027 loads unfinished at 150 | | | 2.27 | 112 | 83 | 13 |
| | 12 | 109.9 | 2.00 | 78.4 | 1.66 | 77 | 60 | 4 |
| | 13 | 139.7 | 2.54 | 97.2 | 1.94 | 92 | 78 | 5 |

In its busiest 5 s the planner used 0.91 to 0.96 cores, which is all that a thread has, and a member of etcd 1.4 to 2.1. Without faults no rack read a chunk twice.

- **Every run loses its start.** Storage gave a quarter to three fifths of its rate for the first 15 s, while the planner answered calls. That alone is a miss.
- **The bad runs split.** In three of the four that we looked at, versions began to move to a second councillor after 11 to 12 s, and in the other after 6 s. We infer that the 10 s ran out.
  Several planners then remained, and storage was read about twice. Why they did not merge was not traced.
- **What the faults cost is not shown.** All three of those runs were already behind before the first fault, at 8 s.
- **The longer wait** kept one planner in its one run. It ran with no faults and not in the simulator, and a frozen planner would cost up to 25 s, so it is only a patch here.

## Arriving over 50 s

Two runs of the trial build with all five mends, and none with faults. On seed 0 the slowest waited 89.4 s and the median 30.6 s, with 1.09 copies.
On seed 1, eleven loads were unfinished at 100 s, the median was 44.9 s, and there were 1.60 copies.

An adapter that was asked for in the first 20 s mostly took a second, and a late one up to 50 s. 10,574 of 12,911 joins to the fleet's planner were for adapters, against about 4,000
when all arrive together. We infer that each latecomer has every holder's rack summoned again. The planner's thread was nearly full at 42 to 50 s, and no function had over 5% of it.

## What remains

1. [One election and one line](one-control-plane.md#the-design), which would turn over 5,000 calls into about 220. Longer waits only hide them.
2. Summon only a few holders for a version that is already whole somewhere.
3. Keep the planner off the chains, or its planning off the thread that relays.
4. Share storage by servers started for each byte, which the median needs.
5. Run the scenarios of 25 to 150 racks again, since the mends' cost there was not measured with these runs.

The machines cost 298 core-hours. 62 went on four runs in a row whose start was set too early, so `--start` is now only the earliest time.
