# Ten hangs and needless failures in the agent

A review of 0de7aac found them, most with a script. Each now has a test that failed on that commit. The alternatives were
weighed on paper; only the chosen ones were built.

| what happened | the principle that was wrong | now |
| --- | --- | --- |
| A compile cache's lease blocked the load that its model queued behind | "It asks after the model" holds only until the agent restarts | It has space only while the model has |
| An early reader in the accelerator got no files after a restart | Any whole copy will do | The load resumes into the copy that the reader is inside |
| Abandoned early loads took the agent's thread | One task for each request | One for each copy. After 18,565 such loads the agent used 2% of a core, as before them |
| A queued prefetch stopped the scrub | A load means work | The scrub looks at whether bytes have moved |
| A mistyped digest made a short one ambiguous | A load names a real version | Only one with a manifest does |
| One talkative client shut the socket | A full socket may wait for a client to fall silent | It never waits |
| A hung credential helper took every blocking thread | The library runs the helper | We run it, on no thread, and kill it after 20 s |
| 30 kB of manifest became 750 MB | The limit on bytes limits memory | Lists are counted before they are built. The same file now peaks at 86 MB |
| Storage 1 s away was unreachable | Plain HTTP means nearby | Connecting gets 3 s |
| A load failed on an error from before it was asked for | A shared attempt answers all who joined it | It answers those who asked before the error |

## What the first cure would have missed

- **The socket.** Excusing the talkative client from the wait was not enough. Every wait of up to 100 ms let in one connection, so
  a full backlog of 4,096 was still minutes long. A flood of silent connections must not push out the same user's waiting loads either,
  so silent ones go first, however new, once they are the majority.
- **The compile cache.** Copying it at once and ending its lease cures the script. But a cache that is still loading has a
  reservation too, and `run --early` no longer ends its threads by an exec. So the load can be cancelled.
- **The manifest.** The check that no path lies under a file hashed every prefix of every path: a megabyte of hashing for one
  path of 2,048 bytes. It now keeps a stack, and is linear.
- **The helper.** Looking up a user's groups could take the same threads, if the user database hung. Those now go one at a time.

## The old error

The error was 5.9 s old because a planner gives other nodes up to 10 s to help. Three cures were considered:

| option | what goes wrong |
| --- | --- |
| each new load makes the node try storage again | A server that crashes in a loop keeps everyone from ever being told. |
| whoever joined an attempt gets one of its own | `run --early` always joins its own load, so every failure would take twice as long to reach it. |
| **try once more, if the last failed read is older than the request** | The agent must know when that read was. The relay already noted it. |

## What it cost

A node whose packets to a plain HTTP store vanish now keeps its first reads for 3 s, not 1 s, before others take them. It was always
10 s with TLS, and 12 s on a connection that is already open. That was not measured in a fleet.
