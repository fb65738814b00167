# T18a. A set that would only just fit over both memory tiers may be refused
Status: open

**How it showed.** Twenty files of 110 pages and twenty of 100, with caps that leave no page to spare.

**Cause.** Placement is a subset sum, and the search stops after 8,192 spare steps, as it runs under the cache's lock. It is exact up to eleven files and four versions.

**Fix.** None. An exact table would have a bit for each page of the accelerator and each file: 2 × 10¹¹ for 640 GB in 1,200 files. The refusal is at once, and says what to change.

**Test.** `crates/cache/src/tests/places.rs::what_would_only_just_fit_is_admitted`, which is expected to fail.

**Cost.** None.

**Review.** Only read.
