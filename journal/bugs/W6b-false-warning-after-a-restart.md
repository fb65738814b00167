# W6b. A restart in mid-load warned that a model's file may have been changed
Status: fixed

**How it showed.** Nearly every restart during a load of large files logged that warning, though nobody had touched them.

**Cause.** The load wrote to a file while its earlier chunks were being hashed, which fired the watch that the hashing had set.

**Fix.** Such a file stays untracked. It is hashed when its last chunk lands, as before, but with no warning. A write in the instant between
the hashing's end and that decision can still raise it.

**Test.** `crates/cache/src/tests/last_look.rs::a_load_that_writes_to_a_file_while_that_is_hashed_is_not_taken_for_an_intruder`, which fails
without the fix.

**Cost.** None.

**Review.** Thirteen kills in mid-load, with small and large chunks and to and from the earlier binary, gave right bytes and no warning.
