# A17e. `gc` trusted a record of uses that had a gap
Status: fixed

**Found by** a separate test of the store's fixes, by a model.

**How it showed.** `gc` deleted a checkpoint that had been loaded 2 or 3 s before. Either 0.2.0 had run the node meanwhile, or the state folder hung and the agent was then killed.

**Cause.** Nothing told an agent whether the record that it found was whole. And one thread wrote all three copies, so one that hung stopped the rest.

**Fix.** Each copy has its own writer. An agent also leaves an empty file, the seal, at `SOCKET.new`, which 0.2.0 and 55530738 clear as they start. It clears that itself while every writer is over half a second late. An agent that finds a record and the socket's lock, but no seal, vouches for nothing before its own start.
To doubt after every kill or reboot would stop `gc` for good in a large fleet. So a gap is still missed if the socket's folder is emptied after it, which is part of [A17b](A17b-use-lost-without-trace.md).

**Test.** `a_use_counts_though_the_seal_was_deleted` and `a_use_counts_though_some_or_all_of_its_records_hung`. The real 0.2.0 and a frozen FUSE mount were run too.

**Cost.** After a gap, `gc` keeps every version for one more grace.
