# C501. A child that native code has forked keeps a killed reader's load going
Status: open

**Found by** a model. It was wrongly listed as a limit.

**How it shows.** Native code forks, with no exec, while Python's `open` waits. The parent is killed. The agent goes on with the load, which may evict other versions, until the child ends.

**Cause.** A request ends when its socket closes, and the child has a copy. Our handler closes that after `os.fork`, but Python hears of no other fork. Linux has no flag that closes a descriptor at a fork.

| option | why not |
| --- | --- |
| `pthread_atfork` | The package has no native code. A handler in Python needs the interpreter's lock, which another thread may have had at the fork, so the child could hang. |
| The agent watches the process that connected | A client of the socket may hand its connection to a child, and leave. It would need a new field, and a process that the agent can see. |

**Test.** The second case of `test_a_load_is_withdrawn_if_its_process_is_killed_and_leaves_a_child` is expected to fail.
