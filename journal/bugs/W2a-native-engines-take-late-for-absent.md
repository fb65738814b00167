# W2a. Under `--early`, an engine that is not Python can still take a late file for an absent one
Status: open

**How it showed.** A shell script that tests for an optional weights file goes on without it, and exits with 0.

**Cause.** The kernel says ENOENT for a file that has not arrived, and only Python is told otherwise. Not even Python is, with `-S`
or a cleared environment, or with `-E` or `-I` if it lacks our package.

**Fix.** None. `run --help`, the README and first-token.md say which engines are unsafe. Besides [fanotify](../early-start.md),
each of these was tried, the last two as prototypes against a real agent:

| attempt | what came of it |
| --- | --- |
| a link that loops, or a FIFO, in the file's place | `stat` and `test -f` still say that it is no file. |
| a real file under a write lease | `stat` passes and `open` blocks, but the reader got zeros when the holder let go, as it does if it dies. |
| `LD_PRELOAD`, blocking in `stat` and `open` | It cured a shell, a C program and `python -S`, but not a static program or `env -i`. It also blocks whoever only looks whether a file has come, so Python waited for all the weights before it ran anything. |
| seccomp, with `run` answering each `stat` and `open` | It cured all five, but the filter can never be lifted. Under a 1 kHz timer, `isfile("/etc/passwd")` then said no 264 times in 100,000, from EINTR, and 235 with `WAIT_KILLABLE_RECV`. A daemon that outlived the listener could open nothing, and a nested one was refused. |

So the one attempt that reaches every engine gives wrong answers of its own, about any file and for the server's whole life. A
preloaded library that describes a late file in place of blocking has not been tried. It could narrow the bug, but not close it.

**Test.** `python/tests/test_patience.py::test_a_native_engine_sees_a_late_file`, which is expected to fail.

**Cost.** None.

**Review.** Made the four attempts in the table.
