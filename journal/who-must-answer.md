# Who must answer a fleet command

An outside check stopped one of two agents, as any upgrade does, and `evict --fleet` exited with 0. The node came back and went on serving the version.
That was by design: a table of five cases said who counted, and a cleanly stopped agent counted only if it answered. Reading the code found three more ways to the same
untrue 0. An agent was excused when another node took its address, as pods do. One that stopped while etcd was full deleted its own mark. And a directory kept no trace of a dead agent at all.

| option | why not |
| --- | --- |
| Keep commands in etcd, and replay them to an agent that joins | It acts hours later, on a version that has since been wanted again: see [fleet-commands](fleet-commands.md). |
| Wait for the absent agent | It may never come. A script can repeat the command, which is the same. |
| Count stopped agents for commands, but not for listings or `prefetch` | Two answers to one question, and `ls --fleet` would hide a copy that `evict` fails for. |
| **Count whoever was registered within ten minutes, whatever became of it** | Chosen, and then narrowed to the row above: see the review. |

The price is that a node which is removed or renamed fails commands for ten minutes, unless it is dismissed. A fleet that scales down all day will have to dismiss its nodes.

One excuse is left, since an agent may come back at another address, and must not be counted twice. The rule is a pure function, in `registry/src/roll_call.rs`.
Its property test plays random histories of three nodes that start, move, pause, crash, stop and lose etcd. After each step it checks that success
means that every recent node was told, and that a command succeeds again once all are back.

An emptied etcd was one more way to be passed over: the list was doubted for 30 s, and an agent that stayed away for longer was forgotten. Now the first agent of each domain
to be back puts the mates and seats that it knew on the roster. One that had left before the loss is in nobody's view, and was still forgotten. So every agent now keeps, for ten minutes, those that have left
its view, and puts them back as stopped. To doubt every command for ten minutes after a loss would be simpler and complete, but one lapsed lease would then stop all commands through that agent.
At first that also brought back agents that an operator had dismissed, which the checker's `orders` caught. Witnesses now look at their marks every 15 s.
What is left is an agent whose witnesses have all restarted too: no record of it exists.

An agent that has been away for over ten minutes was not "lately" in the fleet, and fails no command, or no fleet could shrink. It was passed over in silence, and is now named by the command that strikes it off.

## Which fleet

[T6f](bugs/T6f-node-moved-to-another-etcd.md) was left open because a command was refused only if both ends had etcd's cluster id, and these differed.

| option | why not |
| --- | --- |
| A flag with the fleet's name | With the default, nothing changes. |
| An id in the handshake | An agent that has never reached etcd could then share no chunks, and a cold start without etcd would stampede storage. |
| Compare `--etcd` | One fleet's agents may have different URLs, and two fleets the same. |
| etcd's cluster id, remembered | Two etcds that are set up alike have the same. |
| **A random id in etcd, remembered with the URLs that it came from** | Chosen. In a directory, the folder's inode and the boot are the id. |

Where either end knows no id, the command is refused, and so fails by name. That changes one case: an agent that is restarted with a mistyped `--etcd` used to obey, and now refuses, since
it cannot be told from one that has moved. Two tests that used a wrong URL for "cannot register" now shut the right one instead.
Running agents write their id back to an etcd that was emptied, so one that is cut off meanwhile still obeys. An id that was only read from disk is never written back, or a node would carry it into a new fleet.

Not closed: a node that moves to an etcd with the very same URL is of its former fleet until it first reaches the new one.

## A separate review

One clean stop failed `status` and `ls --fleet` for ten minutes, and made every `prefetch` wait a minute and fail. That broke scripts written for 0.2.0, on any fleet that scales down.
The questions differ after all. A command acts once, so a node that misses it never obeys. A rollout is a key that the node finds on its return, and a listing speaks of running agents.
So those three name an agent that is known to have ended, and succeed. The commands still fail for it.
At first `prefetch` did so at once, and a test caught it saying "staged" in the middle of a restart. It now waits its usual minute first.

The retired test for an agent that never joined was expected to fail, and nothing could have made it pass, since no message ever reaches the fleet. It stays a stated limit.

## Ten minutes were a wrong answer too

A node that was away for a repair came back with a version that `evict --fleet` had called gone. A note on standard error does not help a script.
So an agent now counts until an operator forgets it, or it is back under its name. That is for `evict`. The other commands only name it after ten minutes, since 0.2.0 documents that they then succeed.

| option | outcome |
| --- | --- |
| Count every entry of the roster | Weighed. Deleting the mark under `recent/`, which 0.2.0's manual tells operators to do, would no longer dismiss a node. |
| Excuse a node that has no disk tier | Weighed. Its memory and its pins outlast its agent, and nobody can tell from outside that it has rebooted. |
| Excuse a node that did not hold the version | Weighed. etcd knows nothing of versions, and a node that is cut off can load one. |
| **A second key beside the mark, with no lease** | Built. It costs one more write in the transaction that joins. |

A dead machine that nobody forgets costs every listing the 3 s of a call to it.
