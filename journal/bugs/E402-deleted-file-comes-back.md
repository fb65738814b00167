# E402. A file that a command deletes beside a model comes back
Status: open

**Found by** a separate test of the clients, by a model. 0.4.0 has it too.

**How it shows.** One command under `run hf://…` saves a file in the snapshot, a second deletes it, and a third finds it again. Without `run` it stays deleted.

**Cause.** The second removes only our link to the file in the user's cache.

**No fix is safe.** A link that was deleted and one that was moved elsewhere leave the same folder behind. To delete the file would destroy what `mv` was meant to keep,
which is how [the fix of E210](E210-second-save-is-not-seen.md) lost a user's file. The other options there apply here too.

**Tried:** a second name for each of our links, whose count would show whether the first still exists. It was 2 after `mv` on one disk. But it was 1 after `mv` to another disk, and after `cp -a` and `rm`, just as after `rm`.
Both of those leave a new link to the user's file, which would then dangle.

**Test.** `test_a_file_that_a_command_deletes_stays_deleted` is expected to fail.
