# D403. Evicted files that are still open can take the agent past its memory limit
Status: open

**Found by** a separate test of 0.4.0, by a model.

**How it shows.** A process with no lease keeps 90 MB open, and the version is evicted by `evict`. Under a limit of 125 MB the tmpfs then held 180, if the files were under 1 MiB each, or if the agent had restarted.

**Cause.** The agent can count such a file only while it keeps a descriptor of it (`cache/src/tiers/still_open.rs`). It kept none for small files, keeps at most 1,024, and the next agent has none.

**Fixed.** Small files count, up to 512 of them. That costs six system calls for each evicted file, on a node with a memory limit. The test is `memory::small_evicted_files_that_are_still_open_count_too`.

**Still open.** Files beyond those bounds, and all of an earlier agent's. These were weighed, and not built:

| option | why not |
| --- | --- |
| Keep a name for each such file until it is closed | The next agent would find it. But the kernel could no longer free it by itself, so with no agent the memory would be lost for good. |
| Search `/proc` for deleted files at the start | An agent in a container sees no other container's processes. |
| The tmpfs's used bytes, less ours | A shared `/dev/shm` holds files that are charged to others. |

**Test.** `memory::so_do_those_that_an_earlier_agent_evicted` is expected to fail.
