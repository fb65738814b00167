# T4b. A pinned version whose copy on disk has gone still counts as staged
Status: fixed

**How it showed.** A version was staged on disk and pinned, and then its data was deleted. `ls` said "absent, pinned", but `status` counted the node as staged.

**Cause.** A pin with no copy is listed with a size of 0, and the check of [T4](T4-evicted-copies-count-as-staged.md) found all 0 bytes on disk.

**Fix.** The tier must be listed too.

**Test.** `crates/cli/tests/cluster/local/disks/staged.rs::a_pin_whose_copy_has_gone_does_not_count_as_staged`, which fails without the fix.

**Cost.** None.

**Review.** On a real agent, a pinned copy in RAM or on disk lost a file, was cut, or lost its folder. Five of the six stopped counting within 5 s. The cut on disk did not: [T4c](T4c-chunk-cut-in-its-middle.md). With that fix it does, as `a_copy_whose_last_chunk_has_been_cut_short_stops_counting_as_staged` shows.
