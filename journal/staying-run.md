# The reader's side holds its own lease

**The problem.** `run` became its command, so once that had closed its descriptors, the lease rested on what the agent could see of it.
Four bugs came of that: W11f, W11g, W12a and H23. And with no process of ours left, nobody could end a command [whose files were spoilt](spoilt-readers.md).

## `run`

`run` always stays, as it did under `--early`, and asks for no tie. When it has gone, its `lease-keeper` holds the lock while any process bears the mark.

| option | outcome |
| --- | --- |
| `run` waits for all its descendants | Weighed. Whoever starts a daemon would wait for its whole life. |
| The agent counts the mark for the socket's group | Weighed. It closes W11f, but not where the agent cannot see the daemon. Each `run` would still cost the agent a search, and nobody would end a spoilt daemon. |
| The keeper follows a list of pids from `run` | Weighed. A daemon's second fork slips past it. |
| **The keeper searches for the mark** | Built. It searches only if `run` was killed, or has children left. The mark counts for the reader's user and groups, or for whoever may enter the tier. |
| One helper in place of two | Weighed. The witness must be in the group, and the keeper must outlive a SIGKILL to it. |

A reader is now three idle processes of one thread, and its command. The agent starts `tie-keeper` only for a client that asks for a tie.
The agent's own search for marks stays, since a `run` of 0.2.0 may be running through the upgrade: with the real one, a daemon's model gave 76, and 0 once it had ended.

A cached `run … -- true` took 31 ms (26 to 42), where `ls` took 13 (9 to 20). That is the median of 40, in a debug build, at a load of 48 on 32 cores, so it is rough.
Most of the gap should be the two helpers' starts. A release build was not timed.

**What went wrong.**

- A killed `run`'s lease outlived it by the keeper's search, so an `evict` straight after the kill got 76, in four tests. The agent first waited a fixed second for
  such a lock. At a load of 100 that was too short, and it held `ls` up for every daemon. Now the keeper has a record lock until it knows that it will stay,
  and the agent waits for that, for up to 3 s. An agent that cannot see the reader does not wait.
- `run` and its helpers kept the caller's other descriptors, so a pipe that the command closed stayed open. They now close all but leases.
  The first try closed the witness's own `signalfd`, and signals to the group came twice.
- SIGTSTP to `run` alone stopped only `run`. It is passed on now. SIGSTOP cannot be.

## Python

The plan was to tie at `open`. But only the agent can undo a tie, so `close` would fail to end a lease while the agent is away, and the agent may not see the reader.
[W11g](bugs/W11g-native-exec-then-close.md)'s third attempt, a keeper from `open` on, had lost because its lease outlasted the reader. The wait above cures that.
The keeper can also end a spoilt reader, with no thread in it, and after an exec. So it won, and the patching of `os.exec` went.
An `open` and `close` took 38 ms (29 to 53) in the same rough run, and each open model costs one idle Python.

A fork has the lease by its mapping, and gets a keeper of its own only if it execs, which an audit hook hears. Left over: a fork that execs from native code,
closes its descriptors, and outlives its parent's lease. A program that embeds Python has no keeper, and is warned.

## A separate review

- **Held.** `evict` came straight after an exit, SIGTERM, SIGKILL, SIGKILL of the group, and a Python reader's exit and kill. All 72 succeeded, on two cores that 16 busy loops shared.
- **Broke.** `run` suspended itself on SIGTSTP even if its command did not, which then ran unwatched, and whose exit went unreported. Now it stops only after its command.
  A command that stops only itself still leaves `run` awake, so the shell needs a second Ctrl-Z. To follow it would leave `run` stopped for good after a SIGCONT to the command alone.
- **Broke.** A program that embeds Python had no keeper. It now uses the interpreter that was installed with its library.
- The test that counts `run`'s threads now waits for the one that asked the gate to end.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/guides/operating.md) leaves out.

**Starting a server**

Signal either `run` or its group, and not both processes. SIGSTOP cannot be passed on, so send that to the group.
Two idle processes see to all this: `signal-witness`, and `lease-keeper`, which is the command's parent. `run` drops the command's words from its own command line,
so `pkill -f` finds only the command. The model [stays in memory](../docs/concepts/tiers.md#leases-and-pins) until the command, and all that it started, has ended.
`{}` is replaced wherever it appears, as in `{}/model.gguf`; write `{{}}` where you mean the braces. A JSON argument that this would break is refused.
