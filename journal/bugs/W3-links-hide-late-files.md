# W3. With the plug-in, a link to a late shard, `scandir` and `access` still said that it was missing
Status: fixed

**How it showed.** Real vLLM, given a folder of links to the version's files, served embeddings without their projection.

**Found by** the first reviews, of fe1f93d.

**Cause.** Only a path's folder was resolved, and only `stat` and `open` were replaced.

**Fix.** A path is followed one link at a time. `access`, `lstat`, `scandir`, `listdir` and `link` have stand-ins too, and
`dir_fd` counts. So does the folder in which a resolved `config.json` lies.

**Test.** `python/tests/test_patience.py::test_every_way_of_asking_sees_a_late_file_without_our_package` and
`test_every_way_of_reading_waits_without_our_package`, which fail without the fix. The first reproduction checks that `isfile`
says no before it installs the cure, which W2's fix makes untrue. It passes with that control asking `posix.access` instead.

**Cost.** None beyond W2's.

**Review.** Four threads and a fork asked and read in eleven ways while files landed, in two tiers and through kills of the agent.
That found W3b. The mended reproduction is as strict: its control still proves that the shard has not arrived, and its three
checks are unchanged. Real vLLM, given a folder of links, gave the same embedding as after a plain start.
