# What `tag` reads, and who reads a manifest

**Changed weights.** `tag` hashed only each file's last chunk, so it passed a checkpoint that was saved over while its last tensor was frozen.
To hash everything would make a rollback read 640 GB. The times in `attributes/` are absent for a bucket, are the original's for an upload, and can be set back.
So `publish` keeps a hash of the stamp by which it already detects changes, and `tag` reads whole only the files whose stamps differ. That costs one look at each file of several chunks, which was not timed.
A write through a mapping in a tmpfs may change no time, and is then missed.

**Manifests.** One had its publisher's umask, and showed a private checkpoint's headers. It now gets the mode that a pack would.
By itself that would lock out agents that read the files by an ACL, or as their owner while root publishes, so an ACL names those.
One that exists is not narrowed, since agents may load that version from another place.
The same was built for gated hubs and registries, and taken out: it cost every such `publish` an anonymous login and a read, and locked out agents of another user.

**An index that names an absent tensor** is refused. Some name a tied tensor that was never saved, and those now need `--allow-incomplete`.

The tests are in `python/tests/sources/test_vouching.py` and `test_whole.py`.
