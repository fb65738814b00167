# The checker, after the fixes

About 130 fixes were merged at once, so we ran all 23 stretches of [the checker](../testing/checker/README.md) to see where they meet.
Every run had seed 2872, `--apart` and a release build, on a machine that was busy with other work.

| run | build | stretches | outcome |
| --- | --- | --- | --- |
| 1 | 554d703 | all | 17 passed. `fleets` and `stalls` had a breach each. Four were cut short: for some seconds, no user but root could start a program on the machine. |
| 2 | 554d703 | those four, and `fleets` | All passed. |
| 3 | ee809af | all, with the rig mended | 20 passed. `fleets` had 21 breaches and `rollouts` 7, all for `HEAD`. `combinations` crashed the rig. |
| 4 | d6aa545 | those three, and `orders` | All passed. |

## What was wrong with the system

- **Promise 5, in `stalls` (run 1).** Three of seven nodes were 0.8 s away, with jitter, and agents were stopped for up to 0.81 s, about once a second.
  After 23 s of that, one logged "the planner's peers cannot be reached", and planned alone. Its rack read 30 chunks again.
  Run 3 passed by luck. The cause was found later, and is fixed: [R7a](bugs/R7a-short-pauses-send-a-node-alone.md).
- **Agents sent `HEAD`** (run 3): [L8c](bugs/L8c-head-requests.md), which is fixed.

## What was wrong with the rig

- **Trials shared their remembered peers** (`fleets`, run 1). Since P7, an agent with no disk tier keeps those under `/var/lib`, by the name of its socket,
  and every trial has the same names. A `prefetch` that all three nodes had obeyed did not end in 60 s. Its output was not kept, but we got the same by making one
  agent remember live peers of another etcd: `prefetch` waits 80 s for them, and then fails and names them. It must, since an emptied etcd looks the same.
  Without that, 50 such rollouts all ended within 5 s. Each trial now has a `/var/lib` of its own.
- **Half-filled files were out of its reach.** They are now `filling/N`, and the rig looked for them by their names. So noise went into no hole in memory, bad memory and
  tampering hit only whole files, and an intruder's read of one would not have been judged. All four reach them again, and the first insists on finding one.
- **It read a spoilt file just as the scrub moved that aside** (`combinations`, run 3). It now looks again.

The rest still reaches what it should. The proxy gets past the new handshake, and 249 chunks failed their checksums. The lookout takes files by inode, whatever their names,
and every run catches its planted second read. The intruder must have read some weights to pass.

## The README's commands

`cargo lab demo` worked as written. So did `pip install ./python`, the one-machine block and the Python example, as a user without rights.
