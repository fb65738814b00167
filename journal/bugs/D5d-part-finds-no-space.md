# D5d. An admitted load finds no space in a tight tier
Status: open, with no test yet

**Found by** an outside checker of the promises.

**How it showed.** Once in 14,310 loads on 9d2fa80c, a part with `--tier accel` failed with "No space left on device". A spread load did so once on d54fbcec.

**Cause.** Not traced. [W14c](W14c-removal-is-charged-for-a-debt.md) was fixed afterwards, and may be it.

**Tried.** Two scripts and 38,000 more calls did not repeat the first case.

**Test.** None, since it cannot be repeated at will.
