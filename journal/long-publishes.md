# Which troubles `publish` waits for

**The problem.** A check against public bug reports found two opposite faults. A bucket that answered 503 for 15 s ended a `publish` after 6 s, however much it had hashed. And troubles that never pass,
such as a mount that cannot rename or a key with a newline, were tried seven times as outages, after all the hashing, and not named.

**The decision.** Once the files are listed, a job of more than 8 MiB first tries a write, with the usual 6 s. From then on each of its requests waits for up to five minutes, and says so.
A failure takes away the failed request's turn and all idle ones, and a success adds one. So an outage is probed by one request at a time. Settings are [checked when the store is opened](logins.md),
and a request that cannot be made, or a call that a mount lacks, is final.

| option | outcome |
| --- | --- |
| Wait for minutes in every command | A mistyped endpoint would hang `versions`. |
| Be patient only after some bytes were hashed | The first 32 reads start together, so an outage can meet them all. The listing and the trial write are better proof that the settings are right. |
| Keep hashes on disk, and resume | Not built. It needs a place, and a rule for when they are stale. |
| Write in place where `rename` is lacking | A reader could see half a tag. Such a mount shows a bucket, which can be the store instead. |

**What is left.** An upload's failed file starts again from its first byte. A bad sector looks like an outage, so it takes five minutes to fail.
