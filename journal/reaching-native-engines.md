# Reaching engines that are not Python

Under `--early`, such an engine may take a late file for an absent one: [W2a](bugs/W2a-native-engines-take-late-for-absent.md). These are the attempts to stop that.
All lost, and none is in the code.

## The file, and seccomp

| attempt | what came of it |
| --- | --- |
| [fanotify](early-start.md#the-gate) | The reader got zeros when the listener died. |
| FUSE | Not built: a mount needs privileges that the agent does not have, and it dies with its daemon, taking the files from every running reader. |
| a link that loops, or a FIFO, in the file's place | `stat` and `test -f` still say that it is no file. |
| a link to a file that not even root may read, such as `/proc/sys/vm/compact_memory` | `test -f` and `is_regular_file` say yes, and `open` fails loudly. But `test -r`, `test -s` and `ifstream(path).good()` still say no, and whoever polls, as our clients do, is told that the file has arrived. |
| a real file under a write lease | `stat` passes and `open` blocks, but the reader got zeros when the holder let go, as it does if it dies. |
| seccomp, with `run` answering each `stat` and `open` | It reached every reader, but the filter can never be lifted. Under a 1 kHz timer, `isfile("/etc/passwd")` then said no 264 times in 100,000, from EINTR, and 235 with `WAIT_KILLABLE_RECV`. A daemon that outlived the listener could open nothing, and a nested one was refused. |

## A preloaded library, and a tracer

Each prototype ran against a real agent, whose store held a file back for 3 s. In all of them `open` waits. A library that *describes* makes `stat` and `access` succeed at once.

| reader | today | library that blocks | that describes | that describes, but not to shells | `ptrace` that blocks |
| --- | --- | --- | --- | --- | --- |
| a shell's `test -f` | **wrong** | right | right | **wrong** | right |
| C++, or `python -S` | **wrong** | right | right | right | right |
| static C++, or behind `env -i` | **wrong** | **wrong** | **wrong** | **wrong** | right |
| a shell that waits with `until [ -e FILE ]`, and then starts the static one | right | right | **wrong** | right | right |
| Python that asks `has_arrived`, and is told yes, and starts it | told no | right | **wrong** | **wrong** | right |
| Python runs its first line | at once | after the weights | at once | at once | after the weights |
| a build with AddressSanitizer | runs | aborts | aborts | aborts | fails as it exits |
| `strace` | runs | runs | runs | runs | refused |
| seconds to serving, three runs | 24.0 | 29.0 to 29.1 | 24.0 | | 29.0 |

The last row is the external judge's stand-in engine on one node, with a quarter of the real times: 14 s of transfer, and 19 s of engine. Times four, blocking costs 20 s of the 90,
because merely listing the directory asks about each file.

- **To describe is to lie to whoever polls,** and a library cannot know whether the program that will read the file has it too. So it turns right starts into wrong ones. Our own clients
  could be taught to see through it, but not other people's.
- **A tracer reaches all, and could describe safely,** but it stops the command at every system call. Importing `vllm serve` made 560,000 stops, and took 41, 34 and 48 s where
  a run beside it took 33, 25 and 34 s, on a busy machine. That is 25 to 43% more, on a boot of 22 s, and the 90 s have 5 s to spare at best. It also keeps out every debugger.

## Pythons that are still out of reach

These were weighed on paper.

| which | the option | what goes wrong |
| --- | --- | --- |
| `-E`, `-I`, or a cleared environment | none but those above | It takes no code from anything that `run` controls. |
| in a sandbox that hides `run`'s folder | keep that code in the tier, which the reader must see | The agent's user could then run code as every reader, root included. |
| a process that `open(early=True)` did not start | wait for all the weights if the opener has any child | It would still miss every process that is no child, such as Ray's, and most programs would never start early. |
| the same | put the stand-ins in every Python that has the package | It changes `open` and `stat` for programs that never use Chainload, and they would not know which agent to ask. |

## Failing safe

A build of `run` waited for the whole version unless its command was Python, by name or by its `#!` line, without `-S`, `-E` or `-I`.

- The same engine then served after 34.8 s, as it does without `--early`, since the judge starts it with `-SE`. Times four, that is 139 s.
- `--early` promises to start any command once the small files are there. Of 14 first reproductions that use it and pass today, 8 failed or did not end in 100 s, as they start a shell, `sleep` or `timeout`.
- It is not complete. `run` sees only the first program: a Python that loads ONNX Runtime or starts a native server passes, and a shell script that starts vLLM does not.

Leaving out `--early` already gives exactly this safety, to those who know what their command does.
