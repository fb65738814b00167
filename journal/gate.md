# A reader's folder is the version, to any program

## The problem

Under `--early`, a reader got a directory of links, and a late file gave ENOENT. We patched every Python to wait, which bred some twenty bugs (W2 to W3c).
A shell, a static program and `python -SE` still went on without the file, and exited with 0. `cp -a` copied only links, from a spread version too.
[Ten attempts](reaching-native-engines.md) to reach such programs without a mount had failed.

## The options

A prototype in C tried four mounts, on Linux 7.3 and a busy machine. These figures are its own.

| for a late file | a link that waits | a link to a stand-in, then ESTALE | the same with binds | passthrough |
| --- | --- | --- | --- | --- |
| `test -f`, static C, llama.cpp | right | right | right | right |
| `find -type f`, `tar` | wrong | wrong | right | right |
| `cp -a` | links | links | fails aloud | right |
| a stand-in engine serves after (s), median of 5 | 28.6 | 23.5 | 23.5 | 23.4 |

The links took 23.7 s, and waiting for the whole version 33.5 s. Plain FUSE made a second copy, at 1 s a GiB, and gave SIGBUS once its server had died.
We built passthrough, and binds for kernels before 6.9.

## What was decided while building it

- **The gate steps aside by unmounting.** [That proved wrong](#a-separate-review). The prototype bound the real folder over the mount, which leaves a mount that only a privileged process can remove.
  Instead, a link to the real folder lies beneath the mount. So one path serves a reader with the gate, one that cannot see it, and one that resolved its path
  long ago. Binds do need the cover, since a lazy unmount takes them from a reader whose working directory is inside.
- **One mount for each copy, outside the copy's folder.** One for each tier would need fewer threads, but would be there for ever, and in the way of `rm -rf`.
  Inside the folder, each walk that measures or removes the copy could hang on a stopped gate. Neither was built.
- **The tier says what has arrived,** and the agent only rings a FIFO. The prototype looked 500 times a second, which 1,008 nodes on one machine cannot afford.
- **`fuser` cannot take over a mount,** since it insists on the kernel's one greeting. A successor greets itself over a socket, and puts `/dev/fuse` in its place.
- **Before 6.9 there is no successor.** The kernel cannot repeat a lost request, whose caller could then not even be killed. So the keeper tells `run`, and
  holds the calls for 2 s more. The command is dead before one fails.
- **A gate must see its readers' processes.** The kernel tells of a call's first signal only, and takes no "restart" for an answer, so only `/proc` shows that a waiter has been killed.
- **`isfile` no longer tells our clients what has arrived.** An extended attribute does. EAGAIN for `O_NONBLOCK` would not do, since `tar` opens files so.
- **`chainload gate` reaches files as the agent's user** (`setfsuid`), so that the agent gains no file by it.

## What went wrong

- A gate that somebody had unmounted lived on while a file was open, so its FIFO showed no death, and late files beneath it were absent. Readers now check the mount too.
- A reader that had started early under 0.2.0, with its working directory among the old links, never got its weights after an upgrade. The agent now completes
  those links. That was tried by hand with the real 0.2.0, in one tier and spread.
- A spread version that was pinned lost its path if the agent died within a second. `pin` now waits for the gate.
- A gate's files have blocks, or `tar --sparse` would take them for holes. So `du` without `-x` counts them twice, as did our own checks of the caps.

## Measured

On a machine with a load of 40 to 220 on 32 cores, so times are rough. The version had 1,200 files, and each figure is from one run.

| | passthrough | binds |
| --- | --: | --: |
| `open` and `close` of a file that has arrived, from Python | 59 µs | 5 µs |
| threads, and private memory, of both processes | 4, 2.2 MB | 4, 2.2 MB |
| reads by path, by resolved path and from inside, while the version became whole: all, and wrong | 3,132, 0 | 3,264, 0 |
| the same while the server was killed 49 times | 3,162, 0 | |

An outside check started 16 stand-in engines early. A node then had at most 15 threads, its engine's one included. These are all the runs; 0.2.0's ran beside the
gate's second to fourth. The machine was quietest during the last two.

| | limit | with the gate, encrypted | the same in the clear | 0.2.0 |
| --- | --: | --- | --- | --- |
| serving after (s) | 20.6 | 20.0, 20.4, **20.75**, 20.5, 20.3, 20.1 | 19.7, 19.7 | 19.9, 20.0, 19.8 |
| with latecomers | 21.5 | 21.3, 21.4, 21.3, **21.6**, 21.3, 21.1 | **21.6**, 20.7 | 20.9, 20.8, **23.4** |
| with crashes and a freeze | 21.5 | 20.4, 20.2, 20.1, 20.4, 20.2, 20.3 | 20.2, 19.9 | 20.2, 20.2, 20.1 |
| copies read from storage then | 1.1 | **1.19**, 1.09, **1.16**, **1.22**, 1.08, 1.097 | both within it | **1.18**, 1.09, **1.103** |

So the few tenths of a second seem to be encryption's, but two runs on such a machine do not prove it.

## A separate review

It used real processes and both kinds of gate. Each of these now has a test, though the one for uncovering does not force that race.

| what broke | the fix |
| --- | --- |
| With passthrough, `cd {}` and then `getcwd` failed once the version was whole, and so did Python's `abspath`. `/proc/self/fd` named `/model/config.json`. A mount that is lazily unmounted has no path. | Both kinds bind the real folder over the gate, as the prototype did, and unmount after the last reader. The price is two idle processes and a mount for that long. |
| With binds, a sandbox that the command started got ESTALE for a late file, which an engine takes for absent. So did an `O_PATH` handle that was opened again. | A thread that comes back after ESTALE is served by plain FUSE reads. That is slower and makes a second copy, but is right. |
| From reading: a Python reader that worked inside a whole version's gate was not ended when that died. | Its watcher stays for as long as it is inside. |
| `test -x` said yes to every file. | The kernel checks the modes. |
| `run` started a thread for each look at an arriving version, which failed a test of its threads about once in five. | It looks at the tier's own folder, unless the version is spread. |
| From reading: a covered gate was uncovered only after the agent had gone on to withdraw a file, or to offer an early lease. | The agent waits for that. An agent that restarts leaves the cover alone. |
| From reading: a gate that ended for want of readers marked its FIFO as if the version were whole. | Only the cover sets that mark. |
| From reading: a dying gate may fail a call before its FIFO closes, so a command on a spread version could exit with 0. | `run` asks the mount before it reports a success. |

`chainload gate` also kept root's supplementary groups while it acted for an agent, and now drops them. That was read, and has no test.
Two tests had gone with the patching of Python, though their behaviour stays: a nested `run`, and a load that is slow to fail. They are back.

These held: odd names, empty files, 4,000 files under `--with`, a stranger, `run` as process 1, a bad source, `--timeout`, and a frozen gate with a restarting agent.
So did an upgrade under an early reader of 0.2.0, and 0.2.0's `run` on the new agent. 100 early starts of each kind, among evictions and six kills of the agent,
were all right, and left no mount or process.

The sentinel also looked only at versions that had a lease, so a file that root wrote stayed at a pinned path until the next load. It now looks at any version in which the kernel has reported a change.

What is left is rare:

- With binds, the server walks its own mount. By reading, a SIGKILL in the midst of that could leave it waiting for itself until `umount -f`. Twelve kills did not show it.
- A frozen gate holds up the exit of a `run` on a spread version.

## Whoever is left in a dead gate

The review left one wrong answer. If both of a gate's processes died after the version was whole, our clients looked for those inside only among their descendants,
and not at their mounts. On real processes, a daemon with its working directory there lived on, and `test -f` told it that its weights were absent.

| option | outcome |
| --- | --- |
| Spoil every lease, as for a spread version | Weighed. Replacing the gate's pod would end every server that once started early. |
| `lease-keeper` looks among its daemons | Weighed. Docker's container bears no mark, and `run`'s user may not kill it. Python would need the same again. |
| The gate enters each container and covers its volume | Weighed. That container would read rightly, but each gate would search all of `/proc` on the critical path, and a working directory cannot be covered. |
| **Whoever clears a dead gate away kills those inside** | Built. It is one rule for every client, and costs nothing while gates live. The unit gains `CAP_KILL` and `CAP_SYS_PTRACE`. |

- They get SIGSTOP, and SIGKILL a second later. A prompt kill could take a grandchild before `run` had seen it inside, and the command might then exit with 0.
- An unmount propagates, and would take the cover from a container with an `rslave` volume. So a dead gate that is covered stays mounted until its last reader has gone.
- The agent tried to clear a gate only once, though `chainload gate` dies along with it when its pod is replaced. It now tries each second.
- A bind that process 1 or the gate has too counts for nobody, or the whole machine would be inside.

Those inside still get ENOTCONN until the agent's next look, or until it and `chainload gate` are back. One that leaves or exits in that time goes unnoticed.
So does one in a gate that somebody has unmounted by hand, since its device's number may be another's by then.

## Not tried

A kernel before 6.9, the gate's unit under systemd, Kubernetes, and 1,008 gates at once.

## A withdrawn file opened with its rotten bytes

`a_file_that_is_being_mended_is_still_there_and_opens_once_it_is_right` failed once in a whole run of the suite. Stopping the gate made that certain under binds,
and so did killing it: a bind stayed until the gate heard the bell. Passthrough passed the same tests, since it looks at the tier for each `open`.

| option | outcome |
| --- | --- |
| Withdraw only after the gate confirms that the bind has gone | Weighed. A stopped or dead gate never confirms, so the file would stay. A sandbox's private copy of the bind would too. |
| The agent spoils the inode | Weighed. No mode stops root, and a truncated file is a wrong answer too. |
| **The kernel asks the gate before it crosses a bind** | Built. A file's name is valid for no time, and gets a new inode number once the tier has lost what was bound. The kernel then drops the bind itself. |

So both kinds now ask the tier at each `open`, and the bell matters only for speed. Under binds that adds a round trip to each `open` and `stat`, until the version is whole.

If a gate has stepped aside and is then stopped, paths lead to the tier's own folder. The agent tells the readers at once, gives the gate 5 s to come back,
and then withdraws the file anyway. An `open` then fails, instead of waiting.

### A separate review of that, and of the spared system calls

Each of these has a test on real processes that failed before its fix.

| what broke | the fix |
| --- | --- |
| The agent warned that a gate had died, though it had only ended for want of readers. Its unmount ended the main thread, and so the process, before the other thread had removed the bell. On a spread version, the agent then also spoils every lease. | The process waits for that thread. 24 readers of a spread version, one after another, gave 20 warnings before and none after. |
| A file that root had given away and written stayed in its place, so whoever ignored its lease could open it. | Once the sentinel has found it wrong, it is withdrawn like any other. |
| An early load replaced a sound file that root had given away, and did not tell its readers, to whom it was then absent. | It tells them first, as other loads do. |
| The agent forgot a gate that it had given up as frozen. If somebody then killed that, those inside lived on. | The agent keeps its hold, and clears the gate away as usual. |

These were only read, and seem sound:

- **The watcher's list of folders.** The kernel reports that a watch has gone before the inode's number can be used again, and that report is read before the list is. After an overflow no entry counts.
- **`Binds::update`.** A bind that loses a race with a withdrawal lands on the old life's name, which the next walk drops.

The notes took eight times the memory that they needed, since their index still counted bytes.

What is left is rare:

- In a tier with no room for a second copy of such a file, it may not be mended until its readers have ended, and they are told to. We saw that under binds.

## Rare cases in 0.4.0

Each mount has two small processes called `model-gate`. They outlive the agent, and end with the version's last reader, or when its tier is deleted.
Give `du` and `find` their `-x` and `-xdev` when you measure a tier, or they count a gated version twice.

A thread that waits in `open` runs no signal handler until its file is there. A signal that kills it takes effect at once.
A gate that is stopped holds up the readers inside it until it runs again. Our clients' waits keep their timeouts.
A new `run --early` gives up on it after 5 s, and waits for the whole version. No gate, stopped or dead, opens a file that the agent has withdrawn for mending.

| | Linux 6.9 and later | older kernels, user namespaces, and `--gate binds` |
| --- | --- | --- |
| An open file is | passed through to the tier's | the tier's, bind-mounted |
| `cp` of a late file | waits, and copies it | waits, and fails with "replaced while being copied" |
| A sandbox with private mounts, started by the command | maps the tier's pages | reads late files through the gate, and the kernel caches a second copy |
| Files in a version | no limit | at most 8,192 |
| The gate's serving process is killed | readers notice nothing | `run` kills its command, and exits with 1 |
| Both its processes are killed, or it is unmounted | `run` kills its command, and exits with 1 | the same |

Once paths lead past a gate, **its death kills every process that is still inside it, and no other.** A process is inside if it entered before the version
was whole, and still has its working directory there, a folder open, or a private bind mount such as `docker run -v {}:/model` makes. Add `:rslave` to that volume,
and the container leaves the gate once the version is whole.

`run` kills all that its user may before it lets go of the device, also those that it did not start, such as a container or your own shell. So does the Rust client, and Python's while files are late. The agent orders that too, and logs it.
So leave a dead gate for the agent to unmount.
