# D5d. An admitted load finds no space in a tight tier
Status: fixed

**Found by** an outside checker of the promises.

**How it showed.** Once in 14,310 loads on 9d2fa80c, a part with `--tier accel` failed with "No space left on device". A spread load did so once on d54fbcec.

**Tried.** Two scripts and 38,000 more calls did not repeat the first case. [W14c](W14c-removal-is-charged-for-a-debt.md) was fixed afterwards, and may be it.

**Cause.** That run's record is gone, so we cannot say which cause it met. Two give the same failure at will. One is [D5e](D5e-trim-beside-a-gate.md).
The other is any process that has an evicted file open for a moment longer than its lease. The agent cannot know of it, and counts the file as free.

**Fix.** A load that finds a memory file system full waits until that has room for the rest, and goes on. It gives up after 10 s in which nothing comes free, or after four tries,
and at once if the file system is smaller than the load. A watch on each evicted file was not built: it would hold up loads wherever the file system has slack.

**Test.** `a_load_waits_for_memory_that_the_kernel_gives_back_late`, which fails without the fix.

**Cost.** On a file system that others have filled, a load fails 10 s later. Each new try fetches again the chunks that were in flight.
