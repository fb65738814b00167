# Joining the registry in two round trips

When 400 agents start in the same second as their loads, every load waits for its agent's first view. A first view
that is incomplete is worse than a late one: an agent that thinks itself alone reads storage alone.

## The client

These were weighed on paper, and only the last was built.

| option | against it |
| --- | --- |
| `etcd-client` | does not build without `protoc`, and a vendored one has to be put into a dependency's build environment |
| etcd's JSON gateway | base64 and JSON on links that carry 1 MB/s in scaled runs, and a connection for each stream |
| our own `.proto` files, `protox` and `tonic` | a build script and a compiler, for nine calls |
| **`tonic`, with the messages declared by field number** | a wrong number is caught only by a test, so every call is tested against a real etcd |

## The join

etcd's election recipe (lease, put, list, then put the seat and list the seats) takes five round trips for a senior
member. We take two: the lease, then one transaction that writes the member, takes the seat if the domain was empty,
tries for a chair on [the council](control-plane.md#the-council), and lists the domain, the council and the rollouts at one revision,
from which the watches start. A councillor takes up to two more. The figures below are from before there was a council.

`cargo run --release --example stampede -- URL AGENTS DOMAINS 2` joins a fleet in one instant: a thread and a
connection for each agent, and one fresh etcd 3.4.23, all on loopback and eight cores. The machine was busy with other
work (load average 58 to 86 on 32 cores). Ranges are over three runs.

| agents, domains | slowest first view, s | slowest to know its whole domain, s | etcd CPU, s | etcd memory, MB | sent by etcd, MB |
| --- | --: | --: | --: | --: | --: |
| 64, 4 | 0.05 to 0.06 | 0.15 to 0.17 | 0.2 to 0.3 | 49 | 0.1 |
| 400, 25 | 0.15 to 0.16 | 0.24 to 0.31 | 0.9 to 1.0 | 163 | 0.9 |
| 400, 150 | 0.20 to 0.22 | 0.32 to 0.35 | 1.3 to 1.5 | 178 | 4.7 |
| 1,008, 63 | 0.37 to 0.39 | 0.52 to 0.60 | 2.2 to 2.6 | 343 | 3.0 |
| 2,400, 150 | 1.3 to 2.0 | 1.8 to 3.0 | 7.3 to 10.0 | 813 | 10.2 to 12.5 |

The worst first view in any run was 2.7 s (400 in 150 domains, before the change below, as other work surged).

Scattered fleets were the costly shape. Nearly every agent was among its domain's three most senior and watched all
seats, so this traffic grew with the square of the number of domains: 12 kB an agent at 150. The council ended that.

## Gathering changes

The first version built a new view for each event. Since 02cf5df it gathers events for 50 ms. Alternating, three
runs each:

| | agents' CPU in all, s, 400 in 150 | 2,400 in 150 | slowest first view, s, 400 in 150 | 2,400 in 150 |
| --- | --: | --: | --: | --: |
| a view for each event | 2.2, 2.4, 1.8 | 6.8, 6.6, 7.6 | 0.51, 0.54, 0.33 | 1.07, 1.12, 1.23 |
| gathered | 1.2, 1.0, 0.9 | 5.5, 5.8, 6.6 | 0.30, 0.19, 0.22 | 1.18, 1.19, 1.35 |

It halves the agents' work where it was worst, and does nothing for the wait at 2,400.

## Silence

There are no HTTP/2 pings. Lease renewals are answered anyway, so one that is 4 s late ends the connection. Renewals
are 3 s apart, which leaves 3 s of the 10 s lease to reach another member and keep our seniority.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/concepts/registry.md) leaves out.

**etcd**

| when | an agent |
| --- | --- |
| an etcd member dies or goes silent | moves to another; silence is noticed within 7 s, or up to 19 s while etcd has been answering late |
| etcd's name has a dead address, or is slow to look up | races its addresses, and uses the last that it had |
| an etcd member's disk hangs | notices within 17 s, and moves to a member that answers; if none does, it keeps its lease, with `registry_connected` at 0 |
| etcd is full | keeps its place if it has one, but cannot join or change the record; fleet commands, `status` and `doctor` name the alarm |
| etcd wants a login | logs in once, keeps the token while it works, waits up to 4 minutes for etcd to answer promptly before it adds a login, and up to 10 minutes for a slow one; after a failed one it rests, for 2 s at first and 4 minutes at most |
| etcd has no leader | holds a change of the record for 30 s or a little more, and then fails it; `status` waits 5 s |
| etcd is down | keeps the peers it knew, and tries again at least every 2 s |
| it starts while etcd is down | uses the peers remembered in `--state-dir`, after at most 1 s. By default that is under `--disk-dir` if that tier is on, or else beside the socket. For a socket under `/run` it is in `/var/lib/chainload/state` or `~/.local/state/chainload/state`. An agent warns if the folder will not last |
| it also remembers nobody | serves what it has cached at once, and waits up to 30 s for etcd before it loads anything else alone, since each such agent reads a copy from storage |
| etcd was emptied, or the lease ran out | registers again, and keeps absent peers at the end of its lists for 30 s; agents [put back](../docs/concepts/registry.md#when-the-registry-loses-data) the record |
