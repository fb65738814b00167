# L6c. A disk copy that could not be read at one start ousts its replacement at the next
Status: fixed

**How it showed.** A copy's record gave errors, so the version was staged again beside it. At the next start the record could be read. The agent kept the old
copy, which had lost most of its data, and deleted the one that it had confirmed.

**Cause.** [L6](L6-read-error-deletes-disk-copy.md) keeps such a copy, so a version can have two on disk. Recovery kept whichever was older.

**Fix.** It keeps the one with more chunks, or else the later.

**Test.** `crates/cli/tests/cluster/local/disks/failures.rs::of_two_copies_on_disk_the_next_agent_keeps_the_better_whichever_is_older`, which fails without the fix.

**Cost.** None.

**Review.** On a real agent, a later copy whose marks had outrun its data won the tie: [L6d](L6d-doubtful-twin-ousts-a-synced-copy.md).
