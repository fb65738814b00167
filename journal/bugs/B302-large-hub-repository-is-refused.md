# B302. A hub repository of 95,000 files is refused
Status: fixed

**Found by** a separate test by a model, at the limits. 0.4.0 has it too.

**How it showed.** "The description is too large", though a version may have 262,144 files.

**Cause.** The hub names every file in one answer, and we took 8 MiB.

**Fix.** We take 64 MiB.

**Test.** `test_a_repository_whose_description_takes_many_megabytes_is_listed`.
