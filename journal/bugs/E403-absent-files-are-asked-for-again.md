# E403. While the hub is down, loading by name retries each file that the repository lacks
Status: fixed

**Found by** a separate test of the clients, by a model. 0.4.0 has it too.

**How it showed.** A cached tokenizer took 139 s under `run hf://…`, against 46 s from an ordinary cache. The client retries each optional file for 23 s.

**Cause.** The client notes in `.no_exist` what the hub has called absent. The hook raises the hub's error itself, and notes nothing.

**Fix.** The hook has [all the commit's names](E400-snapshot-lacks-files-while-the-hub-fails.md). For any other that nobody has saved, it gives the client's mark for an absent file, or raises as soon as its one question has failed.
A copy from an earlier release has no list until it is published again, which is what remains of E400.

| other option | why not |
| --- | --- |
| Let the client note it | That makes a repository with no snapshot in the user's cache, which the client calls corrupt. |
| Fail at once whenever our own question has failed | Transformers takes that for an absent file. One lost answer would drop a file that our copy has only left out. |

**Test.** `test_a_file_that_the_commit_lacks_is_known_to_be_absent_with_no_hub`.
