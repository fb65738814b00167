# C6. One reader replaced another's path under `run`
Status: fixed

**Found by.** A separate test of one node's leases, by a model.

**How it showed.** After a job's `rm -rf {} && cp -r out {}`, another read its bytes, and exited with 0.

**Cause.** `run` asked only whether the path existed.

**Fix.** Both of its links must still be links. The libraries, and a link that is pointed elsewhere, are [C6a](C6a-replaced-path-goes-unnoticed.md).

**Test.** `a_reader_whose_path_is_replaced_fails_with_an_agent_or_without`.

**Cost.** None.
