# C5f. A lone reader succeeds on a change that is undone at once
Status: fixed

**Found by** a reading of what fixed bugs had left, by a model.

**How it showed.** Under `run`, root wrote to a file, read the changed bytes, and wrote the right ones back. `run` exited with 0 in 10 of 10 runs, against promises 1 and 127.

**Cause.** A lone reader's files become immutable only within 2 s, as promise 126 allows. The agent judges a change by hashing, and by then the bytes are right again. Where no flag can be set, this holds at any time.

**Tried.** Setting the flag before the first reader too ([the patch](../four-trials-for-readers.patch)). The write then failed in 20 of 20 runs.
But after `run -- true` and a kill of the agent, `rm -rf` of the tier failed, as in [C1b](C1b-second-part-fails-a-tar.md). And every start pays for each file.
These are cached starts of 1,200 files, five of each kind in turn, in a debug build at a load of 90:

| median and range, ms | as it is | in the trial |
| --- | --: | --: |
| the agent sets the flag | 192 (173 to 316) | 327 (215 to 403) |
| `chainload gate` sets it | 242 (177 to 325) | 393 (237 to 842) |

It was not kept. It brings a failure to plain use, and does nothing for an early reader or an agent without the privilege.

To end readers for any sign of a write, whatever the hash says, was not built. A write through a mapping shows only as a writer that has closed the file. So does `touch`, which promise 127 says ends nobody.

**Fixed** by setting the flag before the first reader after all ([the decision](../immutable-from-the-first-reader.md)). An early reader stays in its read-only gate until the flag is set.
Where no flag can be set, a change by root that is undone at once is a stated limit.

**Test.** `a_lone_reader_does_not_succeed_on_a_change_that_is_undone_at_once`, and `an_early_reader_never_has_a_file_that_it_can_write`.
