# D404. A load that only its own pin kept out was told that it "can never fit", with 73 under `--no-wait`
Status: fixed

**Found by** the outside checker's stretch `keeps`, as a breach of promise 41, in two runs. A model traced it.

**How it showed.** Parts of a pinned version of 9 MB lay in tiers of 5 and 7 MB. `run --no-wait` for the whole, or for another part in the accelerator, exited with 73: "it can never fit: it needs 13.1 MB". After `unpin` such a load fits.

**Cause.** The fix of [D7](D7-load-waits-for-its-own-version.md) refuses such a load at once, and shared the refusal of a version that is too large. Any other version's pin gives 75.

**Fix.** With `--no-wait` it exits with 75, and either way the message says that it "does not fit", and names the pin. Without the flag the code is still 73, since no wait would help.
An earlier weighing kept 73, since no retry succeeds before an `unpin`. But that is so for every pin, and promises 39 and 41 leave no choice. Where the version would fit if its files could move, [D6d](D6d-risen-files-do-not-return.md) is still open.

**Test.** `test_no_wait_gives_75_for_a_version_that_only_its_own_pin_keeps_out`.

**Cost.** None.
