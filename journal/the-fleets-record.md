# One record says what the fleet should hold

## The problem

A fleet command acted once and was stored nowhere. To be true, it had to know every node that might hold a copy, for ever. That took a roster, lives, witnesses, enrolment, `forget`, and the repair of all of them after a restore of etcd.
Rollouts had a second kind of repair, with a log. Together they had 45 bugs in one release, and two stayed open: a node that nobody knows cannot be asked (F5a), and a restore undid `forget` (F10e).
One node that an autoscaler had removed made `prefetch` wait 60 s and fail. Five arrivals after 500 departures cost etcd 81,000 reads.

## Options

| option | verdict |
| --- | --- |
| Serve nothing before the first registration, and have an operator confirm the roster after a loss | It breaks the promise that an agent serves with etcd down, and keeps all the code. |
| One number for the whole record, and the higher copy wins | A change that reaches a restored registry first forks it, and one side's changes are lost. |
| The record in the store, passed on by peers | It outlasts the loss of every agent. But commands would need a writable store, agents would have to poll it, and a drill that shares the store would command the fleet. |
| **A number under each key, merged by every agent** | Chosen. A write and a repair are the same four steps: read, merge, edit, swap. A backend needs only compare-and-swap. |

## Smaller choices

- **Numbers are dates, unless that would go backwards.** Plain counts cannot order the two sides of a restore. After one fast clock they are counts again until that date, and a change that is made through an ignorant agent just after a restore can then lose to an earlier one.
- **A peer's call carries no command,** only the number of one. The first draft pushed the record with the call, which would have let a drill command real agents again. The price is that a node which has lost the registry no longer obeys until it is back.
- **An order is carried out once, and is no standing ban.** A ban would have to refuse a `run`, or evict after each. Going through the local `pin` and `evict` also leaves one list of pins, which a local command can still change.
- **Lifetimes are countdowns, and the lowest wins.** etcd's leases have no like in a directory or in Kubernetes. Dates would let one wrong clock end a rollout everywhere. The price is that time with no agent running does not count, and that a full etcd now refuses a cancellation.
- **Each secret has its own line.** With one line, an agent with a wrong secret either destroys the record or fights over it. A rule that the higher claimed number may overwrite still let one misconfigured member lock out the rest.
- **A copy goes to a record that names an address which its agent has had, but not back to an earlier address.** That lets agents repair backups at other URLs, and keeps a drill's changes out of the original. At first it went only to a record that named the last address, which lost changes at a second move ([F27](bugs/F27-second-restore-at-new-urls-sets-the-record-back.md)).
- **A moved tag has its own key.** If an agent rewrote the declaration, one that had yet to hear of a later `apply` could undo it.
- **A shared directory goes by renewals between machines, and by locks within one.** Many cluster file systems are mounted with local locks, where every other machine would look dead. No real one has been tried.
- **An agent also goes by its driver's last report.** We first repaired only when a report changed. A restore within 50 ms of a write then left the report as it was, and the write was never put back: 22 runs of 48 on a busy machine.

## A refusal is final

An `evict --fleet` that a pin refused stayed due, and deleted the copy at the next `unpin`, however much later. An outside checker found it. A refused `pin` or `unpin` could act later in the same way.

- **Chosen:** an order is over once the node has obeyed it or answered for it. The refusal is in the state folder before it is sent, or else the answer is "unsure". The price is that an operator repeats `evict` after stopping the last reader.
- Ending the order in the record would excuse absent nodes too, and takes a second write that can fail.
- One try for every order would make "obeys on return" false for a node that returns under a lease, and a new node could not pin what it is still staging.

## Numbers, not clocks

A local act was stamped with the node's date, so a clock that was two days ahead hid two days of orders. Now a `pin` or `unpin` raises the record's numbers to its stamp, as a Lamport clock does, and later orders are numbered above it.
A load takes no stamp while the node hears the record, since a write for each would burden a mass restart. The exception for orders that a peer asks about is gone.
Dropping stamps altogether would let an order that returns after a restore undo a later pin.

## Doubting an emptied registry

An agent that saw the registry lose it doubted the list of members for 30 s, but only in its memory. Through one that had restarted since, `ls --fleet` left out a live node and exited with 0.

| option | verdict |
| --- | --- |
| Keep the doubt in the state folder | It misses agents that were down, or are new. |
| Doubt after every restart | A rolling upgrade would fail fleet commands. |
| Record it whenever an agent has to register again | One paused node would put the whole fleet in doubt. |
| **Whoever puts back a record that has gone adds an entry that lives 27 s** | Chosen. It is the same for every backend, and every agent reads it. |

A restore from a backup leaves a record in place, so it is still doubted only by agents that were running. A backup names all members but the newest.

## Following a tag

0.4.0 followed a tag only to a higher move whose history had the fleet's last, by date. A restore, a repeated move or an earlier release's `tag` stopped it for good ([F112](bugs/F112-declared-tag-is-left-behind.md)).

| option | verdict |
| --- | --- |
| Follow whatever any agent resolves | A mirror that lags rolls the fleet back every few seconds. |
| Follow what most stores resolve | It needs a vote among domains, and two stores tie. |
| A store may move the tag anywhere once it has been where the fleet is | Our first rule. One stale answer from behind a balancer took the whole fleet back. |
| **The same, but not to a move with a lower number** | Chosen. An agent that has not seen its store agree needs a higher move, and the fleet's version in that store. |

An agent that may not follow says so in `status`. A restored store and a replica that lags give the same answers, so there `apply` decides, until the store's moves have caught up.

## What no design can know

- **Two acts in one absence.** A node that is cut off sees the same messages whether its local act came before an order or after it. Only clocks differ between the two, so dates decide there.
- **After a restore.** A node that missed a command, and finds a backup from before it, sees just what it would see had the command never been given. Waiting for a witness would stop every fleet in which a node has gone for good.
- **One address and one secret.** An agent that finds an unknown record there sees just what it would see had its own registry been emptied, and begun again by a new agent. Refusing to merge would lose confirmed commands in that case.
- **Back to an earlier address.** An agent that goes from A to a copy at B, and back to an old record at A, sees the same whether B was a drill or the real fleet. We take it for a drill, and a move on to a new address for a restore. An agent that first joined at B cannot tell a backup of A from A itself under another name, so it brings nothing to either.

In each, the worst is a wrong pin or a cached copy too many or too few. Orders go through the local `evict`, which spares leases, and the record never writes to the store. `gc` frees only what has been unneeded for a whole grace.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/concepts/registry.md) leaves out.

**A shared directory**

Give every agent the same `--registry-dir` and `--secret-file`, and its own `--listen` address. The file system needs hard links and `flock`, though locks need not reach other machines.
On its own machine, a member is dropped the moment its process ends. Other machines drop it 15 s after its last renewal, by the file system's clock.
Agents that see another machine poll every 2 s, and each reads a file for every member of its domain. That suits hundreds of nodes, not thousands.

**Who is the fleet?**

The answer comes with a doubt if etcd does not answer, has raised an alarm or does not list its alarms, has lost the asked agent or gone back to a backup within 30 s, or lists two agents at one address.
Then listings print what they have and exit with 1, `pin`, `unpin` and `evict` fail, and `prefetch` waits.

**The record**

- Every change has a number: the date in milliseconds, or else one above the last. Changes take turns, so none is lost. If the registry's answer is lost, the command checks, or exits with 74.
- Each agent merges what it reads into its own copy in `--state-dir`. Under each key the higher number wins, and what has ended keeps its number.
- It is sealed with the cluster secret, so whoever can only write to the registry commands nobody. An agent with another secret has a record of its own beside it.
  Agents with no secret follow its rollouts, but carry out an order only while its command is running, so an absent node fails that command.
- A node takes orders only from its own registry. So an agent of another fleet, or of a copy of this registry, commands nobody, even with the same secret.
- A rollout's `--lifetime` is counted down by the running agents, so no clock need be right. Time in which none runs does not count, and each restart of all of them can add ten minutes.
- It may take 1 MB, which is about 20,000 named nodes. One command takes 64 KiB of names, so name domains where you can.

**Departed nodes kept etcd busy.** In 0.3.0, five arrivals cost 81,000 reads once 500 nodes had left. The reproduction runs `forget`, which now has nothing to forget.
Without that line, they cost 42 reads, against 37 in a young fleet.
