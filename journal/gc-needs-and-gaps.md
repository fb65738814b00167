# What `gc` must know before it frees

**Problem.** Tests of 0.4.0 lost data in three ways: `gc` judged files by their records, hid a version before it had decided, and took a missing report for no use. The figures below are arithmetic, and were not measured on a large fleet.

## Which files may go

| option | outcome |
| --- | --- |
| Claim the recorded folders | 0.4.0. It misses later links and last copies, and never lists a file that shares its folder. |
| Compare inodes | Not built. A hard link would keep an upload for no reason, and buckets have none. |
| Follow each kept file's links, and verify one kept copy of any bytes that are going | Chosen. |

An upload that is borrowed keeps its version retired, since only that record leads to it. A version that was published in place is freed, and listed once nothing is borrowed. To list the rest at once would need a record of what had been listed.

## Where a stopped run leaves a version

A reader cannot write. So if `gc` is never to delete under a load that succeeded, readers must be refused from some point before the last question to the fleet, and `gc` can be killed just after that point.

| option | outcome |
| --- | --- |
| Readers wait out the first mark, and `gc` must finish within that wait | Not built. Each load after a killed run would stall, and a late write still needs the next row. |
| Readers ignore both marks until the files go | Not built. A paused run would delete under a running server. |
| Only the final mark refuses, the fleet is asked again, and a use or an operator undoes it until a sweep is posted | Chosen. |

The first guess was that this alone cures a load that fails and is then "restored". It only moves that to the final mark, so a refused load now retracts its use.

## Time that nobody accounts for

| option | outcome |
| --- | --- |
| Each run records in the store which nodes answered | Not built. It misses a node that comes and goes between two runs. |
| Watch the roster's absent nodes | Not built. It forgets after ten minutes, and misses a node that is replaced under its name. |
| A session for each running agent, closed after its last report | Chosen. It is deleted once handled, so the registry does not grow. Openings are spread over 30 ms for each node. |
| Any lost connection counts as a restore | Not built. One node's trouble would stop `gc` for all. |
| A beat every 3 s | Not built: 29,000 revisions a day in etcd. |
| A beat every sixteenth of the grace, from 3 to 60 s, of which four missed are a gap | Chosen. It needs no memory, and covers a restore, an outage and a full registry alike. At first one run with a short grace made brief gaps count for every grace, so each period now has its own time. |

## A second fleet

| option | outcome |
| --- | --- |
| Agents leave a mark in the store | Ruled out by the promise that they only read it. |
| Each fleet's `gc` enrols it | Not built. It does nothing for a fleet that runs no `gc`, and a fleet that has gone would block all others. |
| Access times | Not built. A backup reads everything, and many mounts keep none. |
| A read lock for every version in use | Not built. Every mount would be busy for good, with 2,400 locks for each model. |
| A read lock on the record of a retired version in use | Chosen, for directories. As a rule nobody holds any. |

In a bucket nothing can work: [A112](bugs/A112-use-that-leaves-no-trace.md).
