# F309. Many declared tags are followed late, and `apply` waits in square time
Status: fixed

**Found by** a separate test by a model, at the limits. 0.4.0 has it too.

**How it showed.** 200 tags that moved together took six agents 50 s, and etcd wrote 750 MB. Repeating an `apply` of 200 staged models cost the agent 8.3 CPU-seconds, against 0.2 for 25.

**Cause.** Each move was a write of the whole record, 32 at once on each agent that read tags. And `apply` took a status of the fleet for each model.

**Fix.** The moves that an agent sees within a second share one write. Models with the same targets share a status. `apply` also goes on waiting for a tag that moves meanwhile, where by reading it failed.

**Test.** `many_declared_tags_share_their_surveys_and_their_moves_share_a_write`.

**Cost.** A move waits up to a second for other tags that are slow to read.
