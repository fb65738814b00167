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
| A read lease (`F_SETLEASE`) on each file, which holds a writer's `open` until its readers have been ended | It would prevent both cases while its holder lives, and is the next thing to try. It takes a descriptor for each leased file, and the agent's own tests for writers and openers are such leases too. |
| Sealed `memfd`s | They have no names in a directory. |

**Test.** `last_look::so_does_one_that_no_agent_hears` is expected to fail.
