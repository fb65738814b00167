# N105. Agents that restart while their `--registry-dir` hangs each read a copy
Status: fixed

**Found by** a separate test of 0.4.0. Twelve agents waited 35 s and read 12 copies, where with a frozen etcd they read one, in 2 s.

**Cause.** Agents remembered no peers of a directory, on the guess that one answers at once or not at all. A shared file system does neither.

**Fix.** They remember them with every registry. The exception has gone.

**Test.** `directory::an_agent_that_restarts_while_its_directory_is_down_knows_its_peers`.

**Cost.** A write to the state directory after each change of members.
