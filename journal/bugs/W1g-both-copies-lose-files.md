# W1g. A leased copy in RAM was never mended if the accelerator's was being mended too
Status: fixed

**How it showed.** One server read a version in RAM and another in the accelerator, and root wrote to both again and again. The first lost three files for good, though
the log said "a mending load is whole".

**Cause.** [W1b](W1b-leased-copy-with-a-whole-twin.md) preferred the copy in RAM only to a whole one in the accelerator. With none whole, the load joined whichever was loading.

**Fix.** A load into RAM prefers a copy there that lacks files under its readers to any in the accelerator.

**Test.** `crates/cache/src/tests/rot.rs::a_leased_copy_in_ram_is_mended_while_its_twin_in_the_accelerator_is`, which fails without the fix.

**Cost.** None.

**Review.** Found and fixed in the review of W1b. Both copies were then whole after each of three such runs.
Another person hurt both copies at once in [W1e](W1e-early-copy-with-a-whole-twin.md)'s rounds, and both were mended. By reading, the tests' `rot` is as strict: it picks the copy that it was given, where it took the first.
