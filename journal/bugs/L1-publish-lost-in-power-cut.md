# L1. A power cut loses a version that `publish` and `tag` confirmed
Status: fixed

**How it showed.** After a cut, the manifest, the record and the tag were there, and the model's file was empty.

**Found by** the first reviews, of fe1f93d.

**Cause.** The files were hashed from the page cache. Only our own small files were synced.

**Fix.** Before hashing, `publish` syncs each file, each link's target, and every folder above them. `publish` and `tag` also sync
the folders above what they write, and `tag` the record that it points to, since a command that was killed may have left those
unsynced. A failed sync fails the command.

**Test.** `python/tests/sources/test_places.py::test_a_power_cut_keeps_the_files_of_a_version_that_was_published_and_tagged`,
which fails without the fix.

**Cost.** `publish` waits for files that are still being written back: 8.6 GB that had just been written took 6.3 s, and 0.8 s before.
Once they are on disk it takes 0.5 to 0.7 s, as it did. A sync for each file makes 20,000 small ones take 0.8 s, and not 0.2 s.

**Review.** The first reproduction was rerun. A second review cut the power after `publish` and `tag` on ext4 and btrfs, with nested folders, a chain of links, a hard link,
an upload, a renamed folder and a version that fe1f93d had just published. All 12 loaded with the right bytes.
