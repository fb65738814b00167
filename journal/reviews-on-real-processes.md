# Separate reviews

People who wrote none of the code tried to make it lose data or answer wrongly, each in one part, on real processes. A find counted only if it repeated, and its control passed.
**Two rounds made 44 and 40 finds, so a third would find more.** No new find gave a reader a wrong byte, a mix of versions or a broken lease.

## On 3ff2a59

Two of the five separate reviews first read what had changed since fe1f93d, for bugs where fixes meet: one the cache, and one the network, the registry and the agent.
They did not read the tests, and nobody read the whole of the changes to `chain`, `store` or `cli` in that way.

| part | finds | the worst |
| --- | --: | --- |
| the fleet | 10 | A load that storage refused was given up before a healthy holder had answered ([P9c](bugs/P9c-given-up-before-all-have-answered.md)). |
| the cache's changes | 6 | "Staged" was said over a write that the disk had lost ([L3a](bugs/L3a-write-error-forgotten.md)). |
| clients and stores | 13 | A second `publish` under a strict umask locked agents out of a version ([L7c](bugs/L7c-strict-umask-locks-agents-out.md)). |
| the operator's tools | 6 | After a restart, an earlier rollout evicted the later one's version ([L8o](bugs/L8o-earlier-rollout-evicts-a-later-one.md)). |
| the network's changes, and the security table | 5 | A member read unpublished files through a lender ([S21](bugs/S21-errands-for-unpublished-files.md)). |

### The record against the promises

The first of them played the outside check's 26 stretches, in which nothing broke, and many that aim at known or suspected bugs: 66,266 calls and 2,328 faults, at a load of 35 to 135.
Of [the 60 promises](../docs/promises.md), **18 broke**, 37 held, and 10, 27, 54, 57 and 59 were not exercised. Several that held rest on one or two checks.

| promises | broken by |
| --- | --- |
| 1, 3, 4, 7, 11, 29, 33, 36, 46 | known issues, provoked on purpose: in that order W16, W11f, L14c, P7b, P23, L5k, T6b, T4d and H26a |
| 5, 15 | 300 versions at once ([R16a](bugs/R16a-hundreds-of-versions-at-once.md)) |
| 6 | a node that loses packets ([P6f](bugs/P6f-idle-mate-that-loses-packets.md)) |
| 8 | a rollout and a job that evicted each other ([R15](bugs/R15-rollout-and-job-evict-each-other.md)) |
| 9, 38, 41 | a prefetch's slow read ([H46](bugs/H46-reader-waits-for-a-prefetchs-read.md)) |
| 12 | P9c, [P9d](bugs/P9d-helper-out-of-the-planners-reach.md), P8d and P21b |
| 20 | two planners at once ([P7f](bugs/P7f-each-planner-takes-the-cap.md)), and P7c to P7e |

### Testing the fixes

Other separate reviews then compared each group of fixes with the build before. **Again nearly every group had made a new bug, or left part of the old one,** and some of those lost a pin, a copy or a store's entry.
Each file's review has the details. These fixes were undone, in whole or in part, since they did more harm than their bugs:
[L5k](bugs/L5k-evict-misses-an-unmounted-disk.md), [L5m](bugs/L5m-pin-needs-the-state-dir.md), [P15b](bugs/P15b-lender-stays-with-a-place-that-is-down.md), [P24](bugs/P24-reader-waits-for-a-prefetchs-move.md),
[S21](bugs/S21-errands-for-unpublished-files.md) and [W5c](bugs/W5c-last-look-waits-for-a-slow-agent.md).

Later fixes of fixes were tested too, and each round of that found something more. [P9c](bugs/P9c-given-up-before-all-have-answered.md) and [L8o](bugs/L8o-earlier-rollout-evicts-a-later-one.md) took three forms each, and are still only partly fixed.

## On 5fb41bb

Five separate reviews made 44 finds, many of which take no fault at all. So the outside check, which that build had all but passed, covers less than it seems to.

| part | finds | the worst |
| --- | --: | --- |
| the fleet | 8 | A load failed although an idle node could read ([P8a](bugs/P8a-lender-that-cannot-reach-storage.md)). |
| the cache | 13 | A read-only disk lost every copy ([H6a](bugs/H6a-read-only-disk-evicts-every-copy.md)), and a version was evicted for itself ([L14a](bugs/L14a-version-evicted-for-itself.md)). |
| clients and stores | 11 | An early Python engine skipped a shard, and succeeded ([W2s](bugs/W2s-python-sees-the-links.md)). |
| the operator's tools | 6 | An abandoned command undid a later one ([L10c](bugs/L10c-abandoned-command-acts-later.md)). |
| the security table | 6 | Two keys in etcd froze every agent ([S19](bugs/S19-two-keys-freeze-the-fleet.md)). |

### The record against the promises

The first of them played the outside check's 26 stretches and more of their own, with 37,682 calls and 1,511 faults, and judged the record with a new checker.
Of [the 60 promises](../docs/promises.md), 47 held, and **4, 6, 11, 12, 18, 20 and 39 broke**. Promise 40 was inconclusive, since the machine had stalled, and 10, 27, 54, 57 and 59 were not exercised.

### Testing the fixes

Other separate reviews then had half an hour with each group of fixes. **Nearly every group had made a new bug, or left part of the old one.** Each file's review has the details.
Most were mended. Four fixes were undone, since their harm took no attacker: [S10g](bugs/S10g-member-crowds-out-peers.md), [P7c](bugs/P7c-domains-each-take-the-cap.md), [P7d](bugs/P7d-first-chunks-beyond-the-cap.md) and [P23](bugs/P23-slow-reader-of-storage.md).
The fixes' own tests and the simulator had passed each time. A fix here should not be trusted until someone has compared it with the build before, on real processes.

## Not tried

Kubernetes and systemd, real NFS, a real bucket (Azure and GCS ran on stand-ins), real memory pressure, and a planner with the secret that lies cleverly.
These were suspected from reading, or seen once, and not followed up:

- After a rollback to fe1f93d, a replaced rollout that was on hold was staged again.
- Overlapping leases in RAM may starve a reader that is second in line, behind a blocked `--tier accel` reader.
- A failed `os.execv` kept a Python lease after `close()`. A tiny `ulimit -f` killed `run --early` and `--compile-cache`.
- A flood of errands took 0.6 to 0.8 of an agent's thread, where its allowance is half. No harm showed.
- `--nodes` takes only 64 KiB of names, and says so badly.
