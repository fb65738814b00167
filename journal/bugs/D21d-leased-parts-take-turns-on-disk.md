# D21d. Two leased parts trim each other off the disk every second
Status: fixed

**Found by** a separate test of the cache's fixes, by a model. The fix of [D21a](D21a-idle-file-beside-a-staged-part.md) bred it, and no release had it.

**How it showed.** Two versions each had a leased part and a staged file, and the disk had room for one of the parts. With no command given, the agent wrote 200 MiB in 20 s.

**Cause.** A copy that holds another part than memory's does not count as backing its readers. An eviction ends that state, but the staged file outlasts a trim.

**Fix.** A backup trims no file of a part that is leased or loading.

**Test.** `two_leased_parts_beside_staged_files_do_not_take_turns_on_disk`, which fails without the fix.

**Cost.** The part that came second stays off the disk until there is room.
