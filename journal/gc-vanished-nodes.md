# `gc` and the uses that no node can report

**Problem.** Only a node knew its own uses. One that was wiped lost them (A17b), one that was gone held `gc` up until it was forgotten, and an agent with no registry passed for the whole fleet (A23).

| option | outcome |
| --- | --- |
| A new node counts as having used everything | Not built. A fleet that gains a node each week would never free anything. |
| Each node's record in the registry | Not built. It grows with every node that ever ran, and agents do not know the grace after which it could expire. |
| One time for each version in the registry, which only rises | Chosen. A time under ten minutes old is left, so a mass restart makes one read for each agent and one write for each version. |
| A new registry counts as a use of everything | Not built. It would restore every retired version. It only holds up freeing instead, from the first `gc` that asks, so a new fleet waits no longer than before. |
| `--without-fleet` beside an agent with no registry | Not built. It would ignore that agent's own leases. `--single-agent` still asks it. |

**Cost.** About 100 bytes in the registry for each version that was ever used, and a write every ten minutes for each that is held. A copied time may be half an hour early, so `gc` looks back that much further.
A shorter grace gets no such margin. These figures are arithmetic, and were not measured on a large fleet.

**What remains.** A node that is destroyed within three seconds of a use, or while it cannot reach the registry, takes that use with it. A restored backup goes unnoticed if no running agent's last copy is missing from it.
