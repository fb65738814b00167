# E500. Once the hub's branch has moved, a job by name mixes two commits
Status: open

**Found by** a separate test of the clients, by a model. 0.4.0 has it too.

**How it showed.** Our copy was of commit A, and the hub was at B. After one 503, or a first look with `local_files_only`, a job had A's config. Its next call gave B's files, and it exited with 0.

**Cause.** The hook takes the branch to be ours until the hub says otherwise, even if it has given our files by then.

**Tried, and undone.** A command that had begun with no word from the hub [kept our commit](E500-keep-our-commit.patch) until it saw the branch move. That passed all three cases.
A separate test, by a model, then got three wrong answers with no fault. A job that looked in the cache, pushed and downloaded had the old weights. A call with `local_dir`, or `model_info`, gave B beside our A.
And transformers listed B's chat templates at the hub, and asked us for them. Those were worse: the client itself mixes as we do now, for a user whose cache is at A.

| other option | why not |
| --- | --- |
| Raise once the hub names another commit | After any push, even of a README, every job that first looks in the cache would fail. |
| Remember the move from one command to the next | The first command after a move would still get the mix. |
| Go by the user's own branch when the hub is silent | Offline, `run` would then not give the version that it has printed. |

**Tests.** `test_a_command_gets_one_commit_of_a_branch_that_moved_before_it_began` is expected to fail. `test_a_command_that_has_looked_in_the_cache_gets_what_is_pushed_later` guards the undoing.
