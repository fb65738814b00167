# C112. Where no flag can be set, a reader can succeed on a change that nobody hears in time
Status: open

**Found by** a separate test of 0.4.0. It is what [C109](C109-write-that-is-undone.md) and [C5c](C5c-exit-with-no-last-look.md) leave.

**How it shows.** The files are not immutable, and root or the agent's user changes one. A reader copies the wrong bytes, and exits with 0 if:
- the change is undone, and it was made through a mapping or while no agent ran; or
- the reader is Python or Rust with no `run`, and leaves by the C library's `_exit` within a second.

**Cause.** Nothing stops such a writer, and afterwards nothing tells it from `touch`, which must end nobody. After `_exit`, only a parent could change the exit code.

**Attempts.** Ending readers for every reported `write` was built, and closed the commonest case. These were weighed, and not built:

| option | why not |
| --- | --- |
| End readers for any new change time, or any writer's close | `touch` leaves just the same signs. |
| An inotify watch in each reader | It hears a `write` with no agent, but none through a mapping. A user has 128 instances, which its readers would take from its agent. |
| Sealed `memfd`s | They have no names in a directory. |

**A read lease failed.** A program under a real `run` held `F_SETLEASE` on its model's file, beside an unprivileged agent, and looked at each process that broke it:

| that process | the holder sees | the file's ctime afterwards |
| --- | --- | --- |
| `touch` | a break, and nobody waiting | moved |
| `true >> FILE`, or an `open` that writes nothing | a writer waiting | as before |
| a change through a mapping, which is undone | just the same | as before |
| any, if the reader is neither root nor the agent's user | nothing: the lease is refused with EACCES | |

So a lease would end sound servers along with spoilt ones, and cannot protect another user's reader at all.

**No whole fix is possible without the flag.** The third row left the bytes and the times as they were, and so looks like the second, before and after. Only a private copy of the model for each reader would be safe from it.

**Test.** `last_look::so_does_one_that_no_agent_hears` is expected to fail.
