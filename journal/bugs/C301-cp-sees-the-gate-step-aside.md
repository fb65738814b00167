# C301. `cp` of an early start's model may say that a file was replaced
Status: open

**Found by** CI, as a test that failed in 1 to 5 runs of 100. 0.4.0 has it too.

**How it shows.** `cp -a {}/. DIR` skips a file, "as it was replaced while being copied", and exits with 1.

**Cause.** Once the version is complete, the real directory is bound over the FUSE mount. `cp` compares a file's device and inode before and after it opens it, and may have the bind in between.

**Weighed.** A FUSE mount cannot report another file system's device. To keep the mount for as long as its readers live would undo what the bind is for: they would die with the gate.

**Test.** `a_file_is_the_same_one_once_its_gate_has_stepped_aside`, which is expected to fail. `a_copy_or_an_archive_that_is_begun_early_is_whole` now allows `cp` that one complaint.
