# E403. While the hub is down, loading by name retries each file that the repository lacks
Status: open

**Found by** a separate test of the clients, by a model. 0.4.0 has it too.

**How it shows.** A cached tokenizer took 139 s under `run hf://…`, against 46 s from an ordinary cache. The client retries each optional file for 23 s.

**Cause.** The client notes in `.no_exist` what the hub has called absent. The hook raises the hub's error itself, and notes nothing.

**Weighed,** and not built:

| option | why not |
| --- | --- |
| Let the client note it | That makes a repository with no snapshot in the user's cache, which the client calls corrupt. |
| Fail at once when our own question has failed | Transformers takes that for an absent file. One lost answer would drop a file that our copy has only left out. |
| Know all the commit's names | It is the fix, and needs the same record as [E400](E400-snapshot-lacks-files-while-the-hub-fails.md). |

**Test.** `test_a_file_that_the_hub_has_called_absent_is_known_to_be` is expected to fail.
