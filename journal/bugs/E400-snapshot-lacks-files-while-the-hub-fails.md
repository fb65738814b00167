# E400. While the hub fails, `snapshot_download` returns a folder without some files that it was asked for
Status: open

**Found by** a separate test of the clients, by a model. 0.4.0 has it too.

**How it showed.** Our copy left out `original/`, and the hub answered 503. Under `run hf://…`, `snapshot_download(allow_patterns="original/*")` returned a folder with no such file, and the job exited with 0. Without `run` it raised.

**Cause.** With no listing from the hub, the hook took our copy for the whole commit.

**Fixed** where our copy has none of the files that were asked for. The client then answers, at our commit, and raises unless the user has those files.
At first that returned the user's folder, with no weights, as a separate test found. It now returns ours.

**Still open** where it has some, or the caller asked to stay offline. The hook then does as the client does with a partial snapshot that it has no listing of.

| option | why not |
| --- | --- |
| Fail whenever the hub does, or a pattern matches nothing | Engines give patterns for every format, and try them in turn when offline. Whole copies would stop loading. |
| `publish` records the names that it left out, and the agent passes them on with the commit | It is the whole fix, for new copies. It takes a new kind of file in the store, which `gc` and the checks of privacy must know, and a new field on the socket. Not built. |

**Test.** `test_a_file_that_our_copy_lacks_is_missed_aloud_while_the_hub_fails`, whose second case is expected to fail.

**Cost.** While the hub fails, a request that matches no file of a whole copy raises, as it would without `run`.
