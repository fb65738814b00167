# H21a. A load that waits for the accelerator holds up loads that fit in RAM
Status: fixed

**How it showed.** In the outside check's storm, an 8 MB version was loading into an accelerator of 9 MB, and a `--tier accel` load of 1 MB
queued for it. A `run --no-wait` of that 1 MB, for either tier, then exited with 75, although 20 MB of RAM were free. That breaks
[promise 41](../../docs/promises.md). Without `--no-wait` it would have waited as long as the first load did.
**Cause.** The two memory tiers have one queue. `Queue::check_turn` counts every earlier waiter as a rival, whichever tiers it can use.
**Fix.** A reader passes those ahead if all are stuck and want only the accelerator, and is then kept to RAM.
**Test.** `crates/cache/src/tests/passing.rs::a_load_that_fits_in_ram_passes_one_that_waits_for_the_accelerator`, which fails without the fix.
**Cost.** It may take the room into which the accelerator's version would have been demoted, which is then evicted.

**Review.** The other direction, two that pass at once, and a reader of two versions during a drain each broke it, which gave H21b.
