# The security table, attacked afresh

Someone who wrote none of the fixes tried the rows of [the table](../docs/concepts/security.md) that concern the network, etcd and peers. The agents were
real, with a real etcd, in private network namespaces.

| attacker | what was tried | what came of it |
| --- | --- | --- |
| reaches a port | 60 greetings, of six versions and five modes, with wrong keys | at most 57 bytes came back, and never a proof |
| | over 5,000 connections a second, silent or half sent, from one address or 2,000, to both ports | a small load took under 1 s. The health port took up to 2.2 s: [S7c](bugs/S7c-flood-fails-readiness.md). Also [S7b](bugs/S7b-flood-from-many-addresses.md) |
| reads the network | a capture of a load | no secret or key in it. The model is, unless there is TLS |
| | each recorded connection again, and a flood of one recorded greeting | nobody was admitted, and a load took under 1 s |
| alters the network | a proxy flips a bit in every read: by default, with TLS, and with `--trust-proxy` | the reader got the right bytes, after 12 to 21 s |
| | that proxy drops the caller and speaks in its place | refused by default and with TLS. It works with `--trust-proxy`, as documented |
| writes to etcd | a bait address, a squatted port, and the victim's own address behind NAT | refused, but the last worked with `--trust-proxy`: [S1a](bugs/S1a-trusted-proxy-vouches-for-too-much.md). By reading, [S1b](bugs/S1b-same-addresses-on-two-machines.md) |
| | 400 mutated keys and values | both agents went on loading |
| a compromised agent | the first reproductions of S6 to S10, and 21,000 mutated questions | no harm. By reading, [S10c](bugs/S10c-long-question.md) |
| | thousands of silent followers, ragged sets, and routes for versions that are loading | loads went on, but see [S7a](bugs/S7a-ticks-starve-messages.md), [S8a](bugs/S8a-real-versions-are-not-counted.md) and [S10b](bugs/S10b-planner-takes-all-descriptors.md) |

The fuzzers `frames`, `handshake`, `relay`, `fleet` and `late-lenders` ran for 90 s each, and found nothing.

Not tried: a writer to storage, forged packets, and the other seven fuzzers. A build without optimisation is too slow for the floods: its
health port took 5 s and more.

## A second time

Another person, who had written none of it either, went through every row again, on real agents in private network namespaces. The machine was at a load of 40 to 150.

| attacker | what was tried | what came of it |
| --- | --- | --- |
| reaches a port | 20,000 to 35,000 connections a second from 2,000 addresses, to each port | the kernel's backlog overflowed, and a small load from that agent took 1 to 9 s. None failed. See also [S7c](bugs/S7c-flood-fails-readiness.md) |
| reads or alters the network | only the tests of replay, reflection and proxies, and reading the handshake | nothing |
| writes to storage | links out of the store, a pipe, changed and longer files, another version's manifest | the load failed, or got the right bytes |
| writes to the registry | a bait at the victim's own address: on loopback, and behind NAT with `--trust-proxy` | each read a model: [S1a](bugs/S1a-trusted-proxy-vouches-for-too-much.md), [S1b](bugs/S1b-same-addresses-on-two-machines.md). All are now refused |
| a local user who may not load | the socket, its lock and the tiers | nothing but the names of the tiers' own folders |
| a local user who may load | writing, linking and locking all within reach, also through a lease's descriptor and across a restart; each of an admin's commands | all refused or harmless |
| a compromised agent | thousands of followers, domains, sites and subscribers, with ragged sets and long lists, staying or hanging up | [S8a](bugs/S8a-real-versions-are-not-counted.md) was worse than recorded. Now the agent answers within 0.3 s, and obeys SIGTERM |
| | thousands of calls of every other kind, with made-up names, paths that climb, and hang-ups | [S13a](bugs/S13a-manifests-for-a-peer.md), [S7d](bugs/S7d-peer-fills-the-log.md) |
| | answers to an operator's `status` | [S10d](bugs/S10d-survey-unpacks-gigabytes.md) |
| a careless operator | modes, flags, certificates, and who owns the secret | [S2a](bugs/S2a-secret-of-another-user.md), [S16a](bugs/S16a-chain-too-long.md) |

The fuzzers `questions`, `relay`, `frames` and `fleet` ran for 240 s each, and found nothing.

Not tried: forged packets, a real Kubernetes or systemd, and posing as the agent. Only their author has tried the fixes that came of this.

## A third time

A third review, which had written none of it, tried those fixes and every row, on a release build of real agents in private network namespaces, at a load of 30 to 85.
**Nobody without the secret got anything that the table denies them.** A member could still take memory without end, and builds that could not talk admitted each other. Both are fixed.

| attacker | what was tried | what came of it |
| --- | --- | --- |
| reaches a port | 3,000 greetings of six versions and five modes, with wrong keys and a request behind them; half-open calls from 6,000 addresses | at most 57 bytes came back, and never a proof. A load from that agent took 0.4 s |
| reads the network | a whole recorded call again, from the same port | no chunk. Neither the secret nor its key was in the recording |
| alters the network | a router overwrites bytes in long or in short packets, with and without TLS | the reader got the right bytes, after 4 to 21 s |
| | a machine on the path, with each agent's address towards the other, takes over the call, or changes either greeting to "plain" | with TLS, refused, with or without a secret. Without TLS it read a chunk, as the table and [S1b](bugs/S1b-same-addresses-on-two-machines.md) say |
| writes to storage | a changed chunk, two swapped, a short file, a changed manifest | each load failed with 65 |
| writes to etcd | a bait that passes the call on; 14 entries that name the agents themselves, etcd, or nonsense | nobody was admitted. Loads got the right bytes, one after 15 s |
| a local user who may not load | an agent with the chart's rendered flags, user, group and tmpfs, and no capabilities: each command, every file, `/proc`, signals, links, a user namespace | all refused. It could read only the config file and the list of peers |
| | taking both ports and every lock within reach while that agent was down | it restarted, and kept its lease |
| | posing as the agent at nine paths (shared folders, links, `..`, root of a user namespace), to the command and to Python, as root, a user, and in user and pid namespaces | all refused. It was believed only in a folder that root had given it, as documented |
| a local user who may load | the same against that agent, as the chart's example user | it could load and read models, and nothing else |
| a compromised agent | followers that bring large sets and hang up, on one version or 250 | [S8b](bugs/S8b-planner-keeps-what-the-gone-had.md) |
| none | IPv6, NAT, a container, a hidden `/proc/sys`, 48 agents at one address, and agents of bc0019a | only the last failed: [S17a](bugs/S17a-two-protocols-called-6.md) |

The fuzzers missed two of three planted loops, [and now find them](fuzzing.md). After that all 13 ran for 20 to 300 s each, and found nothing.

Not tried: a real Kubernetes or systemd, and packets forged from off the path. Only their author has tried the fixes for S8b and S17a.

## A fourth time

A fourth person, who had written none of it, tried every row on a release build of 58ed6a6, with real agents and a real etcd in private namespaces, at a load of 60 to 90. Each row had a control that worked.
**Nobody got a model, a command or a wrong byte past the table.** A member that planned a running load could take all of an agent's descriptors, and memory without end. Both are fixed.

| attacker | what was tried | what came of it |
| --- | --- | --- |
| reaches a port | 135 greetings of nine versions and five modes, with wrong keys and a request behind them; 6,000 held connections from 3,000 addresses, to both ports | at most 57 bytes came back, and never a proof. A load took 0.15 s, and the probe 0.07 s |
| reads the network | a recorded call again from the same port; the answer, or the greeting's proof, as the last proof | no byte came back |
| alters the network | a bit flipped in each of a greeting's 61 bytes; with TLS, an agent of another CA, one with none, and a reload of a foreign certificate | all refused, and the old certificate stayed |
| writes to storage | swapped files, one byte, links out of the store and through `/proc`, a device, three records or notes that lead elsewhere, another version's manifest | each load failed with 65 |
| writes to etcd | a bait that passes the call on; odd names, seats and councils; 307 rollouts, made up or malformed | nobody was admitted, and loads took 0.3 s. `status` printed escapes: [S4a](bugs/S4a-escapes-from-etcd.md) |
| a local user who may not load | each command, the tiers, a user namespace; a squatted port that passes the call on; ports taken in seven ways; a full `/dev/shm` | [S14c](bugs/S14c-every-port-taken.md). A tier in `/dev/shm` that has no inodes left fails loads, but the agent starts |
| a local user who may load | an admin's commands, also as root of a user namespace; writing, linking, and listing leases | all refused |
| a compromised agent | as a follower, a downstream and a fleet planner: ever new names, lists, proofs and sets; 700,000 errands for made-up versions | at most 132 MB. Another load took at most 0.8 s, and SIGTERM 0.6 s |
| | as the planner and the upstreams of a running load: ever new feeds, lanes, lenders and offers | [S10e](bugs/S10e-calls-about-chunks.md), [S8c](bugs/S8c-what-a-load-keeps.md) |

Of the 17 first reproductions of this group, 16 say fixed, and the writer to etcd fails its control. Ten scripts in all use the test peer of protocol 4, and so prove nothing. With a peer of protocol 8, whose messages the agent
was shown to decode, all ten say fixed. Each is also a test of the project's, and those in the last two rows have now been given a control:

| script | test |
| --- | --- |
| the writer to etcd, the squatter | `wire/middleman.rs`, where the attack works through a trusted proxy |
| the secret that servers read | `test_systemd.py`, where the agent's user can read it |
| subscriptions, the census, the long route | `greedy_peer/costly.rs`: the message decodes, the census comes, and the agent makes the calls |
| the idle planner | `useless_planner.rs`, whose node follows it throughout |
| the wrong count | `hostile`'s `findings.rs`, which must have such a forgery |
| the huge revocation, the claims that are passed on | `rude_planner.rs`, whose node must have joined |

Only read: the chart and the units. Not tried: a real Kubernetes or systemd, a router that alters chunks, posing as the agent, `--registry-dir` as another user, and the fuzzers.
Only their author has tried the fixes that came of this.

## A fifth time

A fifth person, who had written none of it, reviewed the fourth attack's fixes, and looked for more of their kind on a release build of 150b5b2, at a load of about 50.
**This attack found serious bugs too, all of which need the secret.** A member that planned a running load could stop it for good, take gigabytes, or hold the agent's thread for seconds. Those are fixed, and two lesser ones are open.
Nobody got a model, a command or a wrong byte past the table.

| attacker | what was tried | what came of it |
| --- | --- | --- |
| a compromised agent | as a planner: a tiny cap, lenders that never end, a grant every 20 s | [P3a](bugs/P3a-planner-ties-up-storage-reads.md), and [P3b](bugs/P3b-fed-drop-by-drop.md), which is open |
| | as up to 1,000 upstreams that lie, hang up or trickle, also beside idle connections | [S8d](bugs/S8d-buffers-outside-the-tiers.md), [S8e](bugs/S8e-failed-fetches-of-a-thousand-upstreams.md), and [S10f](bugs/S10f-allowances-add-up.md), which is open |
| writes to etcd | escapes in a rollout's id | [S4b](bugs/S4b-escapes-in-the-log.md) |
| a local user who may not load | every port taken, in two ways | the agent started, and served |
| all the others | no new attack: only the first reproductions, and the tests of `hostile`, `wire` and `greedy_peer` | as before: 16 of 17 say fixed, and the writer to etcd fails its control, since its peer speaks protocol 4 |

Not tried: the fuzzers, and what followers can do to a planner. Only their author has tried the fixes that came of this. Each of the last three attacks found more that a member can do, so expect the next to as well.

## A sixth time

A sixth person, who had written none of it, reviewed the fifth attack's fixes, which held, and had followers attack planners. The machine was at a load of 160 to 270.
**This attack found a serious bug too, which needs the secret.** In tests of the state machine, a member's followers could hold a planner's thread for many seconds, or have it make a gigabyte of plans. A real agent stalled for seconds. It is fixed, and so is [S10f](bugs/S10f-allowances-add-up.md).
A fix for [P3b](bugs/P3b-fed-drop-by-drop.md) was tried, and broke promise 5.

| what was tried | what came of it |
| --- | --- |
| up to 8,000 followers of the state machine, at both levels: loaders, seeds, partial holders, deep sites, long lists of the deposed, and ones that hang up | steps of up to 0.8 s |
| ones that seek or hold a manifest, have fallen, crawl, or answer summonses and keep away | [S7e](bugs/S7e-crowd-of-followers.md) |
| 6,000 followers of a real agent without optimisation, of three kinds | after the fix, a cached load took 1.5 s at most, SIGTERM 1 s, and the agent 119 MB |
| all 13 fuzzers, on the code before these fixes: `fleet`, `late-lenders`, `relay`, `questions` and `tiers` for 200 s or more, and the others for 30 s or more | no panic, hang or large allocation. One input of `fleet` took too long |

That input is a follower who claims 4 billion chunks. Its whole run took 1.6 s under the fuzzer, built with less optimisation than usual, and 0.34 s in a test. By reading, a real agent hangs up on such a claim.

Not tried: a release build, crowds with large sets of chunks or during the victim's own load, and the other rows of the table. Only their author has tried the fixes that came of this. A planner's step still has no limit of its own, so expect more like S7e.
