# F306. A restored registry loses confirmed commands, once 512 entries have ended
Status: fixed

**Found by** a separate test by a model, at the limits.

**How it showed.** etcd was restored while every agent that had heard an `apply` was down. After 800 evictions those agents returned, and dropped the declaration and its pin.

**Cause.** A record took every entry that it lacked, up to its floor, for one that had ended. A restored record never had some of them.

**Fix.** The record keeps its 128 widest gaps between edits, for their age, and its floor does not speak for them. A merge leaves the gaps that both sides have.
A version vector would be exact, but needs a writer for each entry, and a limit on writers. A restore cannot be told from a quiet time, so some gaps must be dropped.

**Test.** `what_a_restore_has_lost_comes_back_however_many_entries_have_ended_since_and_only_once`.

**Cost.** Up to 4 kB in the record. A gap surely stays until it is five times as old as it is wide, and usually far longer. An agent of 0.4.0 that writes the record drops the gaps.
