# A500. With a lone agent that has lost its state, `gc` deletes an upload that was just used
Status: fixed

**Found by** a separate test of the operator's tools, by a model. 0.4.0 has it too.

**How it showed.** A retired upload was used. Its agent, which had no registry, was stopped and started on empty directories, as a replaced container is. `gc --single-agent --delete-files` deleted the only copy 4 s after that use, with a grace of 20 s.

**Cause.** An agent that found no record of uses took that for no use ever. A registry says since when it has had every use, but a lone agent did not.

**Fix.** The record says when it was begun. With no registry, `gc` frees nothing until that is a grace ago. To count the time before as a use of everything would also have put off each retirement, and so doubled the wait.

**Cost.** A new lone agent's `gc` frees nothing for one grace. One whose state is lost more often than that frees nothing at all, and `gc` says so.

**Test.** `a_lone_agent_on_empty_or_old_state_frees_nothing_for_one_grace`.
