# B2d. A private copy is open on a mount that keeps no modes
Status: fixed

**Found by** a separate test of the store's fixes, by a model.

**How it showed.** On an `rclone` mount, another user read the upload of a private model, though `publish` had said that nobody could.

**Cause.** Every directory was taken to keep the mode that a file is made with.

**Fix.** The mode is read back before any byte is written. If it is wider than the original's, the copy is refused until the operator vouches for its folder, as in a bucket.

**Test.** `no_copy_stays_that_turns_out_more_open_than_it_may_be`. The mount itself was run only by hand.
