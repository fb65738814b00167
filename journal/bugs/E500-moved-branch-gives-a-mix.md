# E500. Once the hub's branch has moved, a job by name mixes two commits
Status: fixed

**Found by** a separate test of the clients, by a model. 0.4.0 has it too.

**How it showed.** Our copy was of commit A, and the hub was at B. After one 503, or a first look with `local_files_only`, a job had A's config. Its next call gave B's files, and it exited with 0.

**Cause.** The hook took the branch to be ours until the hub said otherwise, even if it had given our files by then.

**Fix.** A command's first call for a branch leaves a note, which only one of its processes can make. If that call had no word from the hub, the command keeps our commit for as long as the hub names the commit that it first named.

| other option | why not |
| --- | --- |
| Keep to the first answer for good | A command that pushes to the hub and loads the result, or a server that polls it, would get the old weights. |
| Remember the move from one command to the next | The first command after a move would still get the mix. |

**Test.** `test_a_command_that_has_had_our_copy_unasked_keeps_it_until_it_sees_the_branch_move`.

**Cost.** Such a command misses a move that falls between its first look and the hub's first answer. It has the version that `run` printed.
