# D510. The plan of pins can be wrong by a few kilobytes for each file
Status: open

**Found by** a separate test of [D509](D509-slack-hides-a-higher-model.md)'s fix, by a model. 0.4.0 has it too.

**How it shows.** Beside an operator's pin, a declared pin is released for a higher model that cannot fit, and a reader may then evict it. Or a lower pin keeps out a version's second part, which just fits.

**Cause.** The plan takes an operator's pin for its bytes, without its pages. And it charges each part for its whole version's bookkeeping, which admission reserves once.

**Not tried.** Each of the last two changes to these sums bred a bug. The plan should ask admission itself.

**Test.** `nor_to_one_that_does_not_fit_beside_the_pages_of_an_operators_pin` shows the first case, and is expected to fail.
