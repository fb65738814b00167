# F123. A disk that is restored after `forget` brings evicted versions back
Status: fixed

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** And the sound list of pins was called lost.

**Cause.** `forget` dropped the folder's id, so its stamp seemed another list's.

**Fix.** A stamp from between the start of the list and its last `forget` is its own.

**Test.** `a_disk_that_is_restored_after_forget_gives_up_what_was_evicted_and_fails_no_command`.
