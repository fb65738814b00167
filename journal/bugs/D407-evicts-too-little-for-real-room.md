# D407. A load evicted too little for a small tmpfs, and failed beside an idle version
Status: fixed

**Found by** a separate test of the fix of [D222](D222-later-load-fails-an-earlier.md), by a model. 0.4.0 has it too.

**How it showed.** In a tmpfs of 30 MB under a cap of 200, a load of 12 MB exited with "No space left on device", while 21 MB were idle.

**Cause.** It took its victim's charge for the pages that would come free, and evicted once. The folders of 31 parts are charged far more than their pages.

**Fix.** It looks at the file system again after each round.

**Test.** `test_a_load_evicts_again_if_an_idle_copy_has_given_back_less_than_its_charge`.

**Cost.** None.
