# C1b. `tar` of a part says that a file changed
Status: open

**Found by** a separate test of the fixes of parts and volumes, by a model.

**How it showed.** It exited with 1, though no byte had changed. It came with the fix of C1 and V1.

**Cause.** A new hard link moves the file's ctime, and so does the immutable flag. So a lone `tar` that runs for a second can meet it too:
the table of views did in 2 of 15 runs on a busy machine.

**Tried.** Setting the flag before the first reader of a whole copy, which is one line in `protect_if_shared`. With `tar`'s warning on, the table of views then passed 15 of 15 runs.
But after `run -- true` and a kill of the agent, `rm -rf` of the tier failed 5 times of 5, and 3 of 92 tests could no longer change a tier whose reader had just ended.
It was not kept: that is worse than a `tar` that must be run again, and it spares neither an early reader nor one beside a new part.

**Narrowed in 0.4.0,** which [sets the flag first](../immutable-from-the-first-reader.md) after all, as `a_lone_reader_sees_no_change_time_move_and_a_stopped_agents_tier_can_be_deleted` tests.
What is left is a file that an early reader has by a bind mount, a new agent that must lift the flag, and a file that joins another part.

For that last one no fix is possible with hard links. A tmpfs moves the ctime at each, and no call sets it back.

| option | why not |
| --- | --- |
| Link no file that has readers | A new part would wait until every server had ended. |
| A copy for each part | Parts would no longer share their bytes. |
| A gate for every part, since its times never change | [A node with no gate would be wrong again](../hard-links-for-parts.md). |

The archive's bytes are right, and `tar` fails aloud.

**Test.** `a_second_reader_leaves_the_ctime_of_the_firsts_files_alone`, which is expected to fail.
`a_copy_or_an_archive_that_is_begun_early_is_whole` met the case of the bind mount in a fifth of its runs on one machine, with 0.4.0 too. Under binds it now allows `tar` that one complaint, and still compares the archive.
