# F3a. Commands fail while only an old copy of the list of pins is at hand
Status: open

**Found by** a review of weakened tests, by a model.

**How it showed.** With the spare away and an older list on disk, `pin`, `unpin` and `evict` fail until the spare is back or `forget` is run. A test once had them succeed, and was given a reboot that hid this.

**Cause.** Memory's stamp shows that the list is old.

**Fix.** None. Nothing is lost. To let the commands through would break the promise that they fail while the list is lost.

**Test.** `commands_work_while_only_an_old_copy_of_the_list_is_at_hand`, expected to fail.

**Cost.** None.
