# F3a. Commands fail while only an old copy of the list of pins is at hand
Status: fixed

**Found by** a review of weakened tests, by a model.

**How it showed.** With the spare away and an older list on disk, `pin`, `unpin` and `evict` fail until the spare is back or `forget` is run. A test once had them succeed, and was given a reboot that hid this.

**Cause.** Memory's stamp shows that the list is old.

**Fix.** The product is unchanged: the refusal is right, and the expected failure was wrong. Promise 137 says that all three commands fail until a lost list is back or `forget` is run, and the manual counts a list that is older than a tier folder as lost.
`evict` must fail, since the missing entries may pin the version. `pin` and `unpin` could be dated after the stamp, but an `unpin` would then free nothing, since no copy may be evicted meanwhile. Nothing is lost.

**Test.** `commands_are_refused_and_change_nothing_while_only_an_old_copy_of_the_list_is_at_hand`. Each refusal names the remedy, and the pin is there once the list is back.

**Cost.** None.
