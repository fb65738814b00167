# L7c. A second `publish` or `tag` under a strict umask made a version unloadable
Status: fixed

**How it showed.** Someone whose umask was 027 or 077 published a copy of a version in a directory store, under any name. From then on every cold load by an agent that is not root
exited with 65. After such a `tag`, `resolve` exited with 77 for others.

**Found by** a separate review of the clients, on real processes.

**Cause.** The manifest, the notes, the record and the tag were each replaced by a new file, with the publisher's umask and group.

**Fix.** A file that replaces another keeps its readers: its read bits and, unless all may read it, its group, ACL and owner. These are set before the rename.
The umask is not overridden, since a manifest tells much of a private model: a new entry is as private as before.

**Test.** `python/tests/sources/test_umasks.py::test_a_second_publish_or_tag_keeps_the_readers_of_the_first` and the two after it, which fail without the fix.

**Cost.** A second publish no longer makes an entry private; `chmod` does. Where a mount refuses `chmod`, one that would lock readers out exits with 77, and the old entry stays.
The fix caused L7d, L7e and L7f, and L7g remains. NFSv4 ACLs are not copied. One more sync of the record.

**Review,** by a separate review. Ran strict umasks, groups, ACLs, links, rclone and bindfs mounts, and 15 crowds of publishers with kills, beside the earlier build; the first fault is gone, no confirmed place was lost, and a trace shows the syncs in order. Found two regressions: an error at `close` was ignored, so an empty entry replaced a good one, and the old group or ACL displaced the new one and could gain write. Where `chmod` is refused, a second publish under a strict umask now exits with 77.

**What it left.** [L7d](L7d-error-at-close-empties-an-entry.md), [L7e](L7e-old-group-gains-write.md), [L7f](L7f-old-group-displaces-the-new.md) and [L7g](L7g-publisher-cannot-keep-the-owner.md) are fixed. Whether an entry loses readers that only an NFSv4 ACL names has never been tried, and is [a lead](README.md#what-is-left-to-do).
