# Opening early, without patching Python

## The problem

0.2.0 replaced `open`, `stat`, `scandir` and more in every Python under an early start. That took 550 lines and a `.pth` file, missed all native code, and
bred some twenty bugs of its own. The gate makes it needless under `chainload run`. But the manual also promised three things after `chainload.open(early=True)`:

1. Code that is given `model.path` waits for a late file. Not every node has a gate.
2. `files()` and `tensors()` yield each file as it lands. They need no gate.
3. If the load fails, opening a file raises `WeightsLost`. The gate never gives an error, and here there is no `run` to end the reader.

## With no gate

| option | result |
| --- | --- |
| `open` waits for the whole version | Right, but a loader that uses `tensors()` loses its overlap for no reason. |
| A new argument for those loaders | Programs written for 0.2.0 lose their overlap in silence. |
| Reading the attribute `model.path` waits for everything | The manual's own example reads `model.path / "config.json"` first, and would lose it too. |
| **`model.path` is a `Path` that waits when it is used** | Chosen. It waits for what lies under it. Nobody learns the folder's name before the folder is whole, so native code and earlier workers are safe too. |

What is left: a program can take the text of an arrived file's path, cut off its last part, and look beside it. With no gate, it then finds late files absent.

## With a gate

| option | result |
| --- | --- |
| Use the waiting path here too | The least code, but `from_pretrained(model.path)` would never overlap the transfer. |
| Have the gate answer EIO once the load has failed | vLLM swallows errors, and serves without the file. |
| A thread that ends the process | It cannot run if native code holds the interpreter's lock while it waits. |
| Kill the process whenever the load fails | A program may catch `BadSource` from `tensors()`, and load another version. |
| **An audit hook for `open`, and a watching process for the rest** | Chosen. The hook keeps `WeightsLost` and signal handlers for the main thread. The watcher kills only if the gate has died, or if `wchan` shows a thread held in FUSE for 2 s after the load has failed. |

What is left: a worker, or `safetensors.safe_open`, used to get `WeightsLost`, and is now killed. A reader that forks and lets its parent exit is no longer watched.

## The overlap is kept

Seconds from launching a real `vllm serve` to its first token, in turns, with a transfer of 40 s. The binary was a debug build, and the machine was busy
(a load of 27 to 60 on 32 cores). The text was the same in all six.

| | runs |
| --- | --- |
| plain | 78.6, 77.4, 88.8 |
| `--early`, through the gate | 44.6, 45.6, 53.2 |

## A separate review

| tried, on real agents | result |
| --- | --- |
| With no gate, `glob(str(model.path / "*.safetensors"))`, a format string, and a prefix | **Broke.** Nothing lay under such a path, so it waited for nothing, and the shards looked absent. A path that is no file now waits for every name that starts as it does, up to its first wildcard. |
| Catch `WeightsLost`, mend the store, open again, and read natively | **Broke.** The first watcher remembered the first failure, and killed a reader whose second attempt was going well. It now asks the agent again once the reader is stuck. That costs one more attempt before a kill. Counting only a failure that finds the reader stuck was not enough: the test still failed once. |
| Kill, restart and pause the agent under a native read; close the model before reading | Held, with both kinds of gate. |
| Fail the load after the reader has dropped root, or has become `cat` | Held: it is killed, with the cause. |

The watcher stays apart from the lease's keeper: the keeper is no child of the reader and lives as long as the lease, while the watcher ends with the load.
Where `/proc` has no `wchan`, native code waits for a failed load for ever. When a gate dies, its reader may run on for a moment before the watcher kills it.
The test of a nested `run` had been retired with the patches, though its behaviour stays. It is back.

## Rare cases in 0.4.0

`open` starts a small idle process, which holds the lease until you close the model or your process ends, whatever that closes or execs.
If a file is written or rots meanwhile, it says so and ends your process, its forks and all that it has started since `open`: SIGTERM, and SIGKILL 10 s later. If you handle SIGTERM, Python exits with 65.
To go on instead, pass `end_if_spoilt=False`, and call `model.check()` before you trust what you have read; it raises `Spoilt`. A program that embeds Python, and has no interpreter installed with it, gets a warning and must do the same.
A child made by `fork` or `os.system` shares the lease. One that `subprocess` starts has none of its own: if it may outlast your process
or `close`, give it `pass_fds=[model.fileno()]`, or let it `open` the model itself. `open` sets `$_CHAINLOAD_READERS` only to know whom to end. A copy of a `Model`, such as a worker is sent, holds no lease.

Without a gate, a late file would look absent beside any path that other code was given. So the path from `wait_for` is of that waiting kind too.
To read early there, use the paths' own methods, `model.read` or `model.tensors`.

The `timeout` of `open` bounds the whole load. Once it has passed, a wait for a late file ends as for a failed load, unless it has a `timeout` of its own.

`except Exception` does not catch `WeightsLost`, because engines would carry on without the file. For the same reason a live gate gives no error for a late file.
Instead, a small process watches yours for as long as its path leads through a gate. It kills yours, its workers and its forks, even one that has become a daemon, with the cause on standard error,
if one of them waits for a load that has failed, or if the gate dies.

`on_progress` skips old reports if it is slow.
